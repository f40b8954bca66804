# W39: a write that a fork undid was missing from the list

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Three ways to miss one are mended.

**How it showed.** Once, in the check from outside: `/v1/discarded` lacked a put that had taken 1.9 s, and was answered just as its follower was paused. The run's record was lost, and six more runs did not repeat it.
So the causes below were found by reading. The first fits those times best, but which it was is not known.

| Cause | Fix |
|---|---|
| A client that waits sends the same signed write again, and the leader logs each copy. The follower had acknowledged the last, and listed it with its tail. The client kept one copy of each write, the newest. So the write was listed at a revision that it had never written | The copy with the lowest revision is kept, as only that one took effect |
| The client left out a chain of versions if any holder could supply its newest. But the replica that has given up a branch supplies it too, until it has fetched the other's history. All of the branch but its tail was then missing | The key's history decides, whose head two firms sign. If the client may not read that, or it is too long, only the other holders are asked, and only about the branch that they follow (`OwnBranch`) |
| A replica did not set its tail aside for a snapshot of the same term, since that term's leader had sent both. A leader that forks has two logs in one term | It always does. It does not list a write that turns out to be in the snapshot's history |

**Tests.** `TestAWriteThatWasSentTwiceIsListedAtTheRevisionThatItWrote`, `TestABranchIsListedWhileItsReplicaStillSuppliesIt`, `TestLostBranchInASpareIsNoPartOfTheHistory`, `TestAWriteThatASnapshotOfTheSameTermUndoesIsGivenUp` and `TestATailThatASnapshotHasTooIsNotListed`.
`TestALostBranchIsListedAtItsRevisionsWhileItsReplicaIsRefilled` has the first two through a real client and union. A stand-in plays the replica that lists the branch.

**Cost.** The list takes up to 16 more reads of a history for each branch. A replica that installs a snapshot stores its acknowledged tail, for as long as `history`.

**Attacked since.** Three thousand random forks, with writes on both branches, histories that had expired and keys that the client may not read, each gave exactly the lost versions. A stand-in played the shard, and that test is not kept.
