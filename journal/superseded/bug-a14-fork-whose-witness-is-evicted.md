# A14: a fork went unproven if the only witness of one branch was evicted

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A successor inherits what the leaver has yet to compare, and an evicted witness is still compared with.

**How it showed.** In seed 18536 of the simulator a rogue forked across a partition, and had one honest replica's seat moved. The firms evicted the other before the partition healed. Unconfirmed writes of the leaver's branch were undone, and there was no proof.

**The cause.** What a witness has verified must be kept until every other witness of that time has compared it. That duty lay with one server, and ended with it. The successor had started from a checkpoint beyond all that the leaver
had verified, so those two had no position in common. Only the evicted server had the hashes in between, and nobody reported to it any more.

**The fix** has two parts.

- A witness inherits (`internal/witness/inherit.go`) from the other whatever that one has yet to compare with a former witness. It asks after each move, each start and each break in its own verified log, in a shard whose seats have ever moved.
  It is sent trails, which the audited server has signed, and the names of those who are waited for. It stores the trails, reports their ends to those servers, compares their reports with them, and hands them on in its turn.
  Until it has them all it tells no former witness that a position is gone. It has not replayed them, so they confirm and certify nothing.
- Only an exposed witness is no longer compared with (`internal/witness/swap.go`). An evicted one is treated like any that has left, but cannot keep a verified log full, nor have it kept beyond `grace` by staying in touch.

**Tests.** `TestForkIsProvenAlthoughItsOnlyWitnessIsEvicted`, `TestSuccessorProvesAForkFromBeforeItCame`, `TestEvictedWitnessThatStillRunsIsComparedWith` and, for the seed, `TestForkIsProvenInARunThatEvictsItsWitness`.
For the bounds, `TestInheritanceIsDroppedOnceItIsComparedOrAfterGrace` and `TestTrailsThatLeadNowhereEndTheAsking`.

**Cost.** Two frames and a kind of row. A successor copies 32 bytes for each entry that its peers have logged since the leaver last compared, and keeps its own verified logs for the leaver too: until that has compared them, or for `grace`.
An eviction no longer frees a verified log at once. That is kept for up to `grace`, as for a server that is away.

**Limit.** If the only witness of a branch is switched off for good before any other has its hashes, nothing is left to prove the fork, as when it loses its disk.

**Attacked since.** A witness that never answers a request for a trail is asked three times a second for as long. Logs are still dropped, results are confirmed, and the leaver gives up its copy and stops reporting: `TestWitnessThatShowsNoTrailHoldsUpNothing`.
