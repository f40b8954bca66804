# W33: after a mistaken `recover`, a client cut off with the old members reads stale values

> **Current.** Open. No mend has been tried yet.

**Found by** the project's own scenarios and simulator.

**How it shows.** No member is faulty.

**Cause.** The three cannot tell a council that is down from one that has begun a new era.

**Mend to try.** A lease from the council.

**Test.** `TestAMistakenRecoverGivesNoStaleRead`, which is marked as expected to fail.
