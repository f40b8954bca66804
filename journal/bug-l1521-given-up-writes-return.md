# L1521: restoring a backup from before a lossy `recover` brings given-up writes back

> **Current.** Open. No mend has been tried yet.

**Found by** the project's own scenarios and simulator.

**How it shows.** That is the rest of L1521.

**Cause.** The copy is ranked by its own newest receipt, and is not taken back to the earlier base.

**Test.** No marked test has been written yet.
