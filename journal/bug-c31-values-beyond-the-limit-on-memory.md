# C31: reads of large values took a server beyond `--memory-mib`

> **Current.** The values that a batch has for clients follow the limit. It is still open that the transport's accounts, and the values for relayed calls, have no sum.

**How it showed.** In the black-box check's scenario `memory`, where 500 callers read values of a MiB. In three runs of seven a server had 385 to 459 MiB, with `--memory-mib 384`.
The leader's heap had 179 MB of values that it had read for replies, 96 MB of their encoded copies, and 30 MB that it had fetched ahead.

**Cause.** A batch had 64 MiB of values for each firm's replies, and as much for the values that they asked for afterwards. That followed neither the limit nor the number of firms.

**Fix** ([clients.go](../internal/server/clients.go)). Those accounts now have a quarter of the limit between them, in equal parts. An empty account takes a value of any size, however small its part. A server with no limit is as before.

**Tests.** `TestValuesOfABatchFitAShareOfMemory` counted 160 MiB without the fix, where it allows 96. `TestLargestValuesAreReadWithTheLeastShare` shows that the fix shuts no read out.

**Rerun.** The scenario held in four runs of four, with seeds 4 and 6. In the three whose figures were kept, no server had more than 299 MiB.

**Cost.** A burst of large reads takes longer, as a value that fits in no account waits for the call's next attempt, and a call with a short deadline may fail. With four firms and 384 MiB an account has 12 MiB.
In simulated time one client's 64 reads of different values of a MiB then take 2.2 s, where they took 0.03 s, and 200 take 10.6 s, where they took 0.8 s.

## Still open

**The transport's accounts have no sum** ([account.go](../internal/transport/account.go)). A firm's servers have one for sending and one for receiving, and so have its clients. Each has a sixteenth of the limit, and at least room for the largest frame.
So with eight firms and 384 MiB, 480 MiB may wait to be sent if no peer reads. `TestAccountsOfAllFirmsFitTheLimitOnMemory` shows that, and is marked as expected to fail.

No fix has been tried. To divide the limit by the firms is not enough, since the largest frame must still pass. One sum for all would let a firm that reads nothing keep the others' frames out. It needs smaller frames, or turns at a shared reserve.

**Nor have the values for relayed calls.** A batch has 20 MiB for each follower in each shard. With less, a client could make an honest leader seem to withhold a value, so the leader would have to put off the calls themselves. That has not been tried.
`TestRelayedValuesFitAShareOfMemory`, also marked, counts 40 MiB in one shard of a server that has 128.

Two more are only suspected, from reading the code:

- Values of up to 4 KiB are bounded only by the number of reads in a batch. A full frame of such reads from each of four firms, in one shard, stayed within a quarter of 128 MiB.
- The quarter is for one batch. It counts neither an earlier batch that is still being encoded, nor the values that are fetched ahead.
