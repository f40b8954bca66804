# L2254: a refused `discard` left a backup unusable

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools, at 13fd760d.

**How it showed.** `discard` was given a backup by mistake, and refused. A server that was later restored from that backup called it damaged.

**Cause.** To open a disk rewrites the index's files, whose hashes the manifest lists. Every other command first marks the copy as used.

**Fix.** `discard` refuses a backup on which no server has run, without opening it.

**Test.** `TestARefusedDiscardLeavesABackupUsable`.
