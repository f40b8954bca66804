# L37: a refill erased the last honest copy of a history

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It is what [L7b](bug-l7b-kept-signatures-again.md) had left.

**How it showed.** A seat had moved, and the honest stayer went back to an old disk. The rogue refilled it and the successor with the records, and sent no older versions. The stayer freed its old copy, and no honest server had the history any more.

**The cause.** A snapshot has only each record's newest version, but the old copy was freed as soon as that was in.

**The first fix** kept the old copy's versions for as long as the new one was missing any. There was room for one old copy, so they still went when that replica gave up its log once more.
They also went when it left: after `grace`, or at once if they were kept from an earlier copy.

**The fix.** Giving up records deletes no version. Each time, the replica turns to a new *volume* of rows, and the versions in the old one stay as a *spare* (`internal/storage/volumes.go`).
Whoever asks for a version by its hash is served from any volume. A spare goes in three ways only:

- Its replica has caught up, and is missing nothing that the spare may have. The replica fetches from its own spares before it asks its peers.
- Its server has left, and two holders say that of themselves. One of those is honest. Until then the server offers them the versions.
- It is older than `history`.

Holders take versions from the newest back, so they cannot take those behind a stretch that a rogue withholds. A client whose history ends early therefore also asks the last three servers that have left.
To keep the whole old log for that long would have let the rogue hold up `Confirm`.

**Tests.** `TestRefillWithoutHistoryCostsNoVersions`, `TestSecondRefillWithoutHistoryCostsNoVersions`, `TestLeaverKeepsTheVersionsThatNoHolderCanTake`, `TestLeaverHandsOverItsVersionsEvenAfterGrace`,
`TestRefilledReplicaTakesVersionsFromItsOwnSpare`, `TestHistoryHasAVersionThatOnlyAFormerHolderKeeps`, `TestOldVersionsAreFreedOnceTheHistoryIsFetched`, and those in `internal/storage/volumes_test.go`.

**The cost.** The format of two rows has changed. The disk has a shard's versions once more for each refill, until they are fetched again, or for `history` at most. A version that is missing takes one more read for each spare.
A server that has left goes on asking the holders, every two seconds or so, while it has a spare. A history that is incomplete can take up to 3 s longer, if a server that has left is gone.

**Attacked since.** That found [L52](bug-l52-old-copies-free-a-leavers-versions.md), [L53](bug-l53-eviction-loses-kept-versions.md), [L55](bug-l55-versions-behind-a-withheld-stretch.md) and [H80](bug-h80-prints-go-with-a-refill.md).
Crashes at four stages of a refill lost nothing (`TestCrashesDuringARefillCostNoVersions`). `isOfUse` was read against expiry, forks and several gaps, and no case was found in which it frees a version that can still be reached.
Nor was a way found, by reading, for a rogue to force ever more spares. None expires while the replica has a fallback.
