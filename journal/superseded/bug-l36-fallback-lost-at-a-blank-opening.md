# L36: a blank opening erased a fallback

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: What [L7b](bug-l7b-kept-signatures-again.md) had left.

**How it showed.** With no rogue. A replica had [given way](bug-l9-giving-way.md), and was started on a backup of that state, so it opened blank. The other two lost their disks before it was refilled. The waiver then found no copy at all.

**The cause.** A disk has room for one copy besides the present one. If a fallback was there, no old log was kept, and the blank opening then dropped the fallback too.

**The fix.** The old log takes the fallback over (`internal/server/oldlog.go`). The replica first drops its partial refill, which has confirmed nothing. After a waiver it goes back to its chain from before the blank opening,
and from there to the fallback, as replay allows. Otherwise the records are freed once it has caught up with a leader.

**Tests.** `TestFallbackOutlastsABlankOpening`, `TestFallbackThatHasOutlastedABlankOpeningIsFreed`.

**The cost.** The note of an old log has one more field.
