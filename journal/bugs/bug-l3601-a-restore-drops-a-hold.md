# L3601: a restore drops the hold on an older series

> **Current.** Fixed.

**Found by** an independent, model-run test of the last fixes.

**How it shows.** A newer import holds an older series back. After a restore that lost nothing, the older one is imported again, and overwrites the newer value.

**Cause,** by reading. `spool.move` drops the hold of a bookmark from before a restore.

**Fix.** A hold outlasts a restore, in the command and in the gateway.

**Cost.** Even if the restore has lost the newer import, changes that end before it are refused. The refusal asks for a new export.

**Test.** `TestAHoldOutlastsARestore`.
