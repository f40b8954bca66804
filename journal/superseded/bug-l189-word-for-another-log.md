# L189: a holder's word on the writes outlived the log that it was about

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was a way round the fixes of [L186](bug-l186-move-hides-a-left-out-holder.md) and [L188](bug-l188-leader-is-waived-in-doubt.md).

**How it showed.** Found by a tester of the core, on real processes and with no rogue, in three runs of three. As L186, but C is up before the second waiver. While the move's roster stood, the two lost disks awaited nobody, and so handed over. After that waiver a confirmed read missed a confirmed write.
The test of L188 showed a second way: a newcomer takes the word of two holders, is never filled, and vouches for it after one of those has lost its disk.

**Cause.** To hand over says that the log which goes on from a waiver has the confirmed writes. That was kept for good, also by a holder whose log never went on from that waiver.

**Fix.** A holder that learns of a waiver before it has enacted the last one forgets what the holders and leavers from before that have said, unless it has their writes itself (`internal/server/lastcopy.go`). It asks them again.

**Tests.** `TestLaterMoveHidesNoHolderThatAWaiverHasLeftOut` and `TestLeaderThatIsWaivedInDoubtAnswersForItsWrites` each fail without it.

**Cost.** After two waivers in quick succession, confirmations can wait for a server that had handed over, and has since been switched off.

**Attacked.** By a tester who wrote none of it, on real processes. A left-out holder that was up before the two disks went got round it, which is [L200](bug-l200-report-for-another-log.md). If it came up later, or the two stayed down for 15 s, the shard stopped for it.
