# L2254: `discard`, run on a backup by mistake, refuses but leaves that backup unusable

> **Current.** Open. No mend has been tried yet.

**Found by** an independent, model-run test of the operator's tools, at 13fd760d.

**How it shows.** A server then calls the copy damaged.

**Cause.** `discard` opens the disk without `backup.BeginUse`, and opening rewrites its files.

**Test.** `TestARefusedDiscardLeavesABackupUsable`, which is marked as expected to fail.
