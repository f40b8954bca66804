# A2350: a councillor with a damaged log forgets a vote or a lock, and goes on

> **Current.**

**Found by** an independent, model-run review of the code, at 13fd760d. It has not been shown on real processes.

**Cause.** A damaged record in the open height of the write-ahead log is taken for a torn tail, and cut off with all that follows. LevelDB likewise drops a damaged last row of the signer.

**Open.** No fix was tried. To give up the height at every torn tail would be safe, but after a power cut all might do so, and never decide it. A fix must tell the two apart.

**Test.** `TestDamageInsideTheOpenHeightIsNotTakenForATornTail` is marked.
