# L202: `grace` ended the wait for a left-out holder before it could claim its writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It is a sibling of [L187](bug-l187-lost-disks-after-grace.md).

**How it showed.** Found by a tester of the fixes for leavers, on real processes and with no rogue, in every one of seven runs. A waiver replaced C. Two disks were lost before the newcomer was filled, and the firms took longer than `grace` to sign the next.
C ran all that time, with a confirmed write. A confirmed read then missed it.

**Cause.** C can claim its writes only once two holders have gone on without them. The wait for it lapsed before that.
If C had been up before the loss, it also gave its word to the new processes on the answers of the old ones ([L200](bug-l200-report-for-another-log.md)), and that was still believed when the wait lapsed.

**Fix** (`internal/server/lastcopy.go`). A holder that has not gone on from a waiver notes that C runs and is undecided. `grace` then ends no wait for C. And C drops a holder's answer when a new process of that holder asks for its word.

**Test.** `TestGraceEndsNoWaitForAHolderThatCannotYetAnswer`, with a case for each.

**Cost.** If such a holder then dies, or is a rogue, confirmations wait until it returns or is evicted.

**Attacked** by its finder, briefly, on real processes. The write came back in two runs of two. A holder that died undecided was awaited past `grace`, as it should be.

Another tester found that the cost takes no lost disk. A waiver replaced two holders that ran, and both were stopped 6 s into the refill. Nothing was confirmed after `grace` had passed, in four runs of four. An earlier program confirmed again at its end, in one run.
Starting the two, on their disks or on empty ones, ended the wait within 3 s. `publish` refused to evict both unless the loss was accepted, which was not tried. With one holder replaced and stopped, the shard confirmed after 6 s. The finder's case passed once more.
