# K14: councillor that votes twice

> **Current.** Open.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** A councillor that votes twice is never proven guilty.

**Cause.** Conflicting votes are discarded, as they would also convict an honest councillor on an old disk.

**Mend to try.** Countersign each vote with an incarnation, and convict only within one.

**Test.** None has been written yet.
