# L185: a leaver that was seated again on its old copy answered for writes that it never had

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was a way round the fix of [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md).

**How it showed.** Found by a tester of the core, on real processes, in three runs of three. It takes one rogue and no lost disk. A's seat moved to D, and a write was confirmed. D died, and a waiver seated A on its own disk.
While A was being refilled, the rogue B showed an old disk, and a second waiver left out C. A and B handed over, and a confirmed read missed the write.

**Cause.** A disk notes the first roster under which it had every confirmed write. That was taken to hold for all later ones, also across a roster in which its server had no seat.

**Fix.** It holds only for as long as the server has had a seat without a break (`internal/server/lastcopy.go`). That also goes for what it tells `charter publish` before an eviction.

**Test.** `TestLeaverThatIsSeatedOnItsOldCopyAnswersForNoLaterWrite` shows what A says. The lost write itself was shown only on real processes.

**Cost.** Until such a server has caught up, it waits for the holders that a waiver leaves out, as one on an empty disk does.
