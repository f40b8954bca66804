# L3323: an era begins beside a better disk, if the council had its proposal already

> **Current.** Open. One attempt failed, and no fix can be whole.

**Found by** an independent, model-run test of the fixes to restores, at 8cab768e.

**How it shows.** The council loses its quorum just as the named servers propose an empty era. A backup with every key starts, and `status` says that the restore waits for it.
When the quorum returns, the era begins: in 3 runs of 3. The backup's copy freezes, and `status` reports it.

**Cause.** [The census](one-rule-for-disks.md) stops the servers from repeating the proposal, but the councillors keep it.

**The attempt.** Councillors dropped a new era's proposal that had not been repeated for 5 s. The era still began in 1 run of 3, most likely as the proposal was in a block by then. That was not kept, though it narrows the window.

**Why no fix is whole.** A block that some councillors have committed to may be decided already, for all that the others know. A second round of confirmation has a last step too, with the same race.

**Test.** `TestNoEraBeginsOnAProposalFromBeforeABetterDiskStarted`, which is marked as expected to fail.
