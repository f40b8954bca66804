# H127: the log of a leaver that had gone back to an old disk was never released

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Seed 1002090 of the simulator, at c119155. An honest server kept a shard's log for ever. Any member could have lengthened that by challenges.
Who found it is not recorded.

**The cause.** Just after its seat had moved, the server went back to a disk from before it was refilled. Its new stream began behind what its witnesses had verified, so they could not follow it.
It had no copy to give up, and so never opened blank. [H18b](bug-h18b-log-of-a-leaver-never-released.md) had mended that only for a stream whose number is too low.

**The fix.** A witness that is asked to release a leaver's stream which it has not reached shows that server its last verified signature. If the disk lacks that position, and has no copy, the server opens blank.

**Test.** `TestLogOfALeaverThatHasGoneBackToAnOldDiskIsReleased`.

**Cost.** One small frame in answer to such a request. No copy is given up for it.

**Attacked since,** in vain, but only by reading: for an old signature that costs a leaver its copy or its versions, or has it open blank without end.
