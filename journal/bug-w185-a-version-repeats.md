# W185: after a restore, a comparison of `version` can hold for another value

> **Current.** Open. No mend has been tried yet.

**Found by** an independent, model-run test of the documented limits, at 13fd760d.

**How it shows.** A guard on version 2 overwrote a value that its caller had never read.

**Cause.** The count goes on from the restored record.

**Test.** `TestNoVersionRepeatsAfterARestore`, which is marked as expected to fail.
