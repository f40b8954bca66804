# H281: the waiver for a last copy left its shard with no leader

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Found by a tester of the core, on real processes and with no rogue, in four runs of four. Two holders had [stopped for a last copy](bug-l96-waiver-leaves-out-the-last-honest-copy.md). The third had not, as it had taken their word before they lost their disks.
The named waiver kept the third. That won the election and would not give way, and `publish` refused to unseat it.

**Cause.** `status` gave the last copy the seat of a holder that had stopped.

**Fix.** If just two have stopped, it gives it the third's (`internal/gateway/missed.go`). On real processes the confirmed write then came back in 13 s.

**Test.** `TestWaiverForTheLastCopyReplacesTheHolderThatHasNotStopped`.

**Cost.** None.

**Attacked** only in that another tester ran the finder's case again on real processes, once, after the later fixes. It passed.
