# H2246: in a succession, `adopt` gave a draining server's disk to its new key

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools, at 13fd760d.

**How it showed.** The old servers refused their own adopted disks, and a shard whose only records they had stayed stopped.

**Cause.** `adopt` gave each disk to the newest server of its name.

**Fix.** A succession keeps the owner. It also erases the incarnations, and a later key takes such a disk as it takes a backup. So whichever key is started on it gets it.

**Test.** `TestADrainingServerKeepsItsAdoptedDisk`.
