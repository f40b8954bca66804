# A2350: a councillor with a damaged log forgot a vote or a lock, and went on

> **Current.** Fixed. Found by an independent, model-run review of the code, at 13fd760d. It has not been shown on real processes.

**Cause.** A damaged record in the open height of the write-ahead log was taken for a torn tail, and cut off with all that followed. LevelDB likewise drops a damaged row, of the signer or of a block.

**Fix.** Each file is held against the other at every start (`comet/damage.go`). The signer's row says how long the log was when it signed, and the library has synced that much by then.
The log has every vote that has left the councillor, and a mark for each stored block. If either has less than the other shows, the councillor signs nothing more at that height, and begins a new log.

Two simpler rules were rejected. To give up at every torn tail would stop the council after a power cut. To look for a sound record after the bad one misses damage in the last, and a log that is cut short.

**Cost.** A start reads the term's whole log. Until the others have made their next decision, a damaged councillor counts as down. If both files go back together, that is an old disk, which nothing here can see.

**Test.** `TestDamageInsideTheOpenHeightIsNotTakenForATornTail`.
