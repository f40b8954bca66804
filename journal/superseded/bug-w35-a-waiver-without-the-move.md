# W35: a client knew a waiver, but not the move before it

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. After a waiver, a confirmation names all the rosters that its witness knows.

**How it showed.** In a test of what [W29](bug-w29-stale-read-is-confirmed.md) had left, with one rogue and no lost disk. A leader's seat moved while it was cut off, and it gave a stale read with the rogue.
The firms had not heard of the move, and their waiver seated that leader again. The client got the waiver alone. By its charter nobody had ever left, so it took the honest witness's confirmation.

**Cause.** A verdict named its roster by number. A move's number implies all moves before it, but a waiver's does not.

**Fix.** After a waiver the verdict also has a digest of the shard's earlier rosters (`charter/cut.go`). A client whose own differs takes no confirmation of a read, and compares charters with that witness.

**Test.** `TestClientThatKnowsAWaiverButNotTheMoveBeforeItConfirmsNoStaleRead`.

**Cost.** Up to ten more bytes in each confirmation for a shard that has had a waiver. A read waits a round longer while its client or its witness lacks a move that a waiver has missed.

**Attacked since.** The leaver was the leader or a follower, kept its disk or lost it, and was seated again by no waiver, one or two. The rogue confirmed everything, or called for lookups. No stale read, request for a history or failed swap was confirmed. Those tests are not kept.
