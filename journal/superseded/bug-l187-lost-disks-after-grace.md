# L187: after `grace` two lost disks counted as having lost nothing

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was a way round the fix of [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md).

**How it showed.** Found by a tester of the core, on real processes and with no rogue, in three runs of three. Two holders lost their disks, and the firms took longer than `grace` to sign. The third died just before, and the waiver replaced it.
The other two handed over at once, and a confirmed read missed a confirmed write. The shard did not stop when the third came back.

**Cause.** A server's doubt of its disk lapses after `grace`, as by then somebody has told it of any move. It then also answered for the writes, which nobody had brought back.

**Fix.** The disk notes each shard's roster when that doubt lapses. It answers for the writes of that roster, or an earlier one, only if it has caught up under it (`internal/server/lastcopy.go`).

**Test.** `TestLostDisksAnswerForNoWriteAfterGrace`. Its case in which `grace` ends just after the waiver fails without the fix. On real processes the finder's run now stops for the third holder, and the named waiver brings the write back.

**Cost.** One more row for each shard.

**Attacked.** By a tester who wrote none of it, on real processes. A confirmed write was still lost, in seven runs of seven, if the two disks went during the refill after an earlier waiver, and the firms then took longer than `grace` to sign. The wait for the holder that the earlier waiver had left out lapsed, although that was up and had the write.
