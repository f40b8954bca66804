# H2246: in a succession, `adopt` gives a draining server's disk to its new key

> **Current.** Open. No mend has been tried yet.

**Found by** an independent, model-run test of the operator's tools, at 13fd760d.

**How it shows.** The old processes then refuse their disks.

**Cause.** `Adopt` goes by the newest server of that name.

**Test.** `TestADrainingServerKeepsItsAdoptedDisk`, which is marked as expected to fail.
