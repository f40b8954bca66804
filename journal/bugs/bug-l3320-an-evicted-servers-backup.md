# L3320: `charter disks` advised an empty shard beside an evicted server's backup

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to restores, at 3b05b564.

**How it showed.** An evicted server ran on the last backup, as the guide said. No command mentioned it, and 20 of 20 keys were lost.

**Cause.** Nobody hears an evicted server, and the advice took it for gone.

**Fix.** Advice that loses writes waits for evicted servers like any other that does not answer, until `--gone` names them. It says to start such a backup [on another server of the firm](bug-l3144-a-retired-servers-backup.md).
A key that has been replaced is not awaited, since its heir is.

**Cost.** After a disaster, `--gone` must name each server that was ever evicted. The command prints the list.

**Test.** `TestNoLossIsAdvisedBeforeEvictedServersAreAccountedFor`.
