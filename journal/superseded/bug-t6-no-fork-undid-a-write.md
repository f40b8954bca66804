# T6: no fork in the lab undid a write

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: One does now, on real processes.

**How it showed.** Found by the review of fc58454. The lab's forks differ only by an idle input, so both branches give the same results. That a confirmed write survives a fork, and that an undone one is listed, had been checked only in virtual time.

**Fix.** A rogue can restart as two Nodes that write the very same stream, since they are given the same frames, times and random numbers (`internal/lab/rogue/rewind.go`).
It stops one, and acknowledges a write with the other and one follower. It then goes back to the first, and commits 1,500 writes with the other follower. The test keeps the two followers apart until then.

**Test.** `TestLongForkUndoesOnlyWhatWasNotConfirmed` demands a proof, that the write is undone and its confirmation fails, that `/v1/discarded` lists it alone, and that every other record is as it was written.

**Cost.** About 20 s in the long tests. The three orders need cuts at the right moments, so they are not among the behaviours that `ledgerwatch-lab rogues` lists and the simulator draws from.
