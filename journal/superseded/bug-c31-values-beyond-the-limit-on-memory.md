# C31: reads of large values took a server beyond `--memory-mib`

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. The values of a batch, those for relayed calls, and the sum of the transport's accounts all follow the limit.

**How it showed.** In the black-box check's scenario `memory`, where 500 callers read values of a MiB. In three runs of seven a server had 385 to 459 MiB, with `--memory-mib 384`.
The leader's heap had 179 MB of values that it had read for replies, 96 MB of their encoded copies, and 30 MB that it had fetched ahead.

**Cause.** A batch had 64 MiB of values for each firm's replies, and as much for the values that they asked for afterwards. That followed neither the limit nor the number of firms.

**Fix** (`internal/server/clients.go`). Those accounts now have a quarter of the limit between them, in equal parts. An empty account takes a value of any size, however small its part. A server with no limit is as before.

**Tests.** `TestValuesOfABatchFitAShareOfMemory` counted 160 MiB without the fix, where it allows 96. `TestLargestValuesAreReadWithTheLeastShare` shows that the fix shuts no read out.

**Rerun.** The scenario held in four runs of four, with seeds 4 and 6. In the three whose figures were kept, no server had more than 299 MiB.
After the fixes below, a like load of 500 readers for 15 s took no server beyond 277 MiB of 384. Six of its 10,541 reads failed, with a deadline of 10 s.

**Cost.** A burst of large reads takes longer, as a value that fits in no account waits for the call's next attempt, and a call with a short deadline may fail. With four firms and 384 MiB an account has 12 MiB.
In simulated time one client's 64 reads of different values of a MiB then take 2.2 s, where they took 0.03 s, and 200 take 10.6 s, where they took 0.8 s.

**Attacked since.** Values of up to 4 KiB were in no account, and 4,096 asks for one put 16 MiB in a batch for one firm. Now all over 256 bytes count (`TestSmallValuesOfABatchFitAShareOfMemory`).
Values that are read ahead were in none either, which is [C32](bug-c32-values-read-ahead.md). And one firm could pass the lowest limits in other ways, which is [C33](../bugs/bug-c33-one-firms-largest-frames.md).

## The transport's accounts

**Cause.** A firm's servers have one for sending and one for receiving, and its clients have those and one for connections. Each had a sixteenth of the limit, and at least room for the largest frame.
They had no sum. With eight firms and 384 MiB, 480 MiB could wait to be sent.

**Fix** ([account.go](../../internal/transport/account.go)). The accounts of one kind share a pool, as large as four of them: a quarter of the limit, and at least 130 MiB. An account may hold only as much as it leaves free there,
but always 2.5 MiB. So a firm that fills both its accounts leaves room for another's largest frame. Two leave 8 MiB, which takes any ordinary frame. A frame that finds no room ends those that have stalled for 5 s, whoever sends them.

Equal parts would not do: with eight firms, each would be under the largest frame unless the limit were over 2 GiB. Nor would turns at a reserve, which need a deadline that a slow, honest link can miss.

**Tests.** `TestAccountsOfAllFirmsFitTheLimitOnMemory`, `TestFirmsThatFillTheirAccountsLeaveRoomForAnother`, `TestStalledFirmsDoNotCutOffAnotherForGood`.
On real processes, `TestLongSevenFirmsFloodAServerWithTheLeastMemory` took a server with a limit of 384 MiB to 350 at most. Without the pools it took 468, of 448.

**Cost.** When many firms are busy with large frames at once, each has less room than it had, so more frames are dropped and sent again. Eight firms' clients can have about 22 connections each with a limit of 1,024 MiB, where they could have 51.
Three rogue firms together can keep frames of over 2.5 MiB from a server that has a limit.

**Limit.** Other queues are still bounded only firm by firm: 32 MiB of writes that wait for room in a shard, 24 of supposed proofs, and 32 of challenges. Several rogue firms that filled all of those at once could pass a low limit. No test has done so.

## Relayed values

**Cause.** A batch had 20 MiB for each follower in each shard. A follower took a receipt without its value for no answer, so with less a client could have had an honest leader replaced.

**Fix** (`internal/server/relays.go`). A leader has a sixteenth of the limit for relayed values, in equal parts for each firm's servers. A follower is a replica, so it fills in a value that the leader has left out, once it has committed that write.
The value counts against the firm of the client that asked. If that firm's account is full, the receipt goes alone, and the client asks for the value. A value that the follower lacks still counts against the leader.

**Tests.** `TestRelayedValuesFitAShareOfMemory` counted 40 MiB without the fix, where it allows 32. `TestClientCannotDeposeALeaderThatHasNoRoomForRelayedValues` fails if the follower fills in nothing. `TestFollowerFillsInAValueThatItsLeaderLeavesOut`.

**Cost.** A follower may read a value from its disk, and such a read may wait a tick longer.

**Attacked on real processes,** with large writes and a paused server. With 256 shards and few keys it held. With more it did not: [C41](bug-c41-appends-kept-for-an-absent-server.md).
