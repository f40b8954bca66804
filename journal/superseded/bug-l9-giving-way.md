# L9: the replica that gave way after a fork erased first

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. After a fork one honest replica opened blank, to be refilled by the other. If that other then lost its disk, the shard started again empty and confirmed "not found". If it was evicted, a waiver lost every record.

**The cause.** For the whole refill there was one honest copy, and the replica that had given way did not count as having lost data.

**The fix.** It counts as lost until it reaches its floor, so the shard waits. And it keeps its old log and records as a *fallback* until then (`replica/fallback.go`). Every confirmed write is in that log, as both replicas had committed it, and it [confirms no more](bug-l22-confirmed-beside-a-fallback.md) meanwhile.
If a waiver comes first, the replica goes back to its fallback, which is then elected like any log. A checkpoint holds only the fallback's digest, and the opening that goes back brings the rest, so a rogue cannot go back to an invented one.
On the disk a shard has two halves of its values and versions, as both histories use the same revisions.

We considered fetching the winner's records first. That leaves a few round trips in which the replica has nothing that can be elected, and longer if the winner's root is before the point at which the logs part.
Rolling the replica's own chain back would need no change to the rules, but a job that was still signing the dropped entries could have got an honest server convicted.

**Tests.** `TestBugOneLostDiskAfterAForkEmptiesTheShard`, `TestBugEvictionAfterAForkLosesEveryRecord`, `TestFallbackHasEveryValueOfItsOwnBranch`, `TestOnlyTheTrueFallbackComesBackAndOnlyAfterAWaiver`, `TestFallbackIsFreedOnceTheReplicaIsRefilled`.

One deletion of versions still went by the shard's number, and so hit the wrong half: `TestOnlyTheEndOfALongBranchIsSetAside` now runs in the second.

**Two that give way at once.** After a restore from two old copies and a new one, both old ones gave way. Each counted as lost, so neither took the other's grant. Another waiver only had them fall back and do the same again,
so the shard never served. A grant now says whether its issuer has given way, and two that have count each other's beside the third's. A replica whose log is empty keeps its fallback, even if it has no floor.
`TestRestoreFromTwoOldCopiesAndANewOneServes` and `TestTwoThatHaveGivenWayKeepTheirCopiesIfTheThirdHasNone` show it. It takes one more bit in a grant.

**The cost.** While it is refilled after a fork, a replica holds the shard twice. An opening has two more fields, and a checkpoint 33 more bytes. Reading versions takes one more look at the index.
