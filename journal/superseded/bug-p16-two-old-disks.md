# P16: two old disks serve old data to a client that has seen nothing newer

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. Nobody who takes part knows that anything is lost.

**How it showed.** C is cut off, and A and B acknowledge a write. Both their disks go back to copies from before it, but from after the cut. The cut heals, and a new client reads the old value. The write was never confirmed, since C did not have it.

**Why no fix is possible.** The three disks are, byte for byte, those of a run in which A and B lost power when the copies were taken, and the write was never made. In that run the shard must serve, as a power cut may
not stop it. The servers and the new client see the same in both runs, so they serve in both.

**What was tried.** Other servers could keep each shard's newest index. But a write would have to wait for them, or the window is only narrower. And if it waits, the write is on more disks, and the same argument holds for one disk more.

**What is done instead.** Whoever does know better can say so: a peer that has verified more of either log, or a client that was shown a later revision. A write that must survive two lost disks is one that the caller waits to have confirmed.

**Tests.** `TestTwoOldDisksGiveANewClientNoOldValue`, which is expected to fail.
