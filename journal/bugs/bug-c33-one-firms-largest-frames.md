# C33: one firm's largest frames took a server beyond `--memory-mib`

> **Partly superseded** by [third-design.md](../third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design. Its mark then: Fixed. A frame is counted for as long as it is kept, and the lowest limit is 384 MiB.

**How it showed.** The test of all floods at once had a limit of 1,024 MiB, and none of the largest frames. With frames of 31 MiB, and the lowest limit that a server would start with, one firm took a server to 436 MiB of its 344.

**Causes, and their fixes.**

- A frame left its firm's account once it was decoded, and four more could wait as events. One of over 8 MiB now stays in the account until it has been handled ([receive.go](../../internal/loop/receive.go)).
- A batch of requests could have 32 MiB, where a correct client's has under 3. One of over 8 MiB is now turned away unread.
- A call that waited for room in its shard counted by its own size, but kept its whole frame in memory. It is now copied (`internal/server/proposals.go`).
- A large frame grew fourfold as it came, so the largest took 48 MiB for a moment. It grows sixteenfold.
- Several such frames could come and become garbage during one collection. A server that is near its limit now collects before it takes one in ([memory.go](../../internal/tuning/memory.go)).
- Relayed writes were bounded shard by shard, and a server with 18 shards held 139 MiB of one firm's. A follower now keeps 8 MiB for a firm in all its shards, and a leader 8 MiB times the firms for a follower (`internal/server/relays.go`).
- A supposed proof alone takes over 100 MiB to judge. So a server now wants 360 MiB beside its caches, where it wanted 320, and says so at start.

**Tests.** `TestLongOneFirmSendsTheLargestFramesToServersWithTheLeastMemory`: 310 to 353 MiB of 384, on two cores. `TestHugeFrameIsCountedUntilItHasBeenHandled`, `TestWritesThatWaitKeepNoFrameInMemory`,
`TestRelayedWritesOfAllShardsFitAShareOfMemory`, `TestServerRefusesALimitOnMemoryThatItCouldNotKeep`.

**Cost.** A limit from 344 to 383 MiB is refused. Under 576 the caches are smaller: 16 MiB at 384, where they had 42, and 100 at 512, where they had 128. A waiting write is copied once more.
A firm that has 8 MiB of writes waiting at a follower has a further large one relayed only at a later attempt.

**Limit.** A leader keeps one unanswered append for each follower of each shard, to challenge for it, and so the frames that its values came in. That grows with the shards that it leads.

**Found by** the developer of the fix of C31, by the test above.

**Attacked since.** On real processes that limit was reached with no rogue, which is [C41](../superseded/bug-c41-appends-kept-for-an-absent-server.md).
