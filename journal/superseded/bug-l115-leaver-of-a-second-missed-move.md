# L115: after a waiver that missed two moves, confirmed writes were lost

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was a way round the fix of [W33](bug-w33-plain-reads-after-a-missed-move.md).

**How it showed.** With real processes, two old disks and no rogue. Found by a tester of that fix. C's seat moved to D, and a write was confirmed. D went down, and the seat moved on to E.
Before E was refilled, both stayers went back to disks from before the first move, and the firms signed the waiver that `status` named. D and E then came back.
`status` showed no trouble, and a confirmed read missed the write, although D was running and had it. In a test D erased it after `grace`.

**Cause.** Only the holders of the last roster that the waiver had missed counted as successors. E had nothing, and so handed over at once.

**Fix.** The holders of every missed roster count (`charter/formers.go`). A leaver among them is spared if the holder's log has the mark of a later move, and so all that the leaver helped to commit.
To have gone on from an earlier move excuses no silence of a later one's successor.

**Tests.** `TestShardWaitsForTheLeaverOfASecondMissedMove` fails without the fix. `TestShardGoesOnFromTheLaterOfTwoMissedSuccessors` and `TestLateWaiverWaitsForNoLeaverThatTheLogsHaveGonePast` hold the wait to its bounds.
The run on real processes failed twice of twice before the fix. After it the shard stopped, and the named waiver brought the write back.

**Cost.** Such a leaver has often left because it was dead. If no holder or successor has a later mark, the shard is then stopped until that server is evicted, or started on an empty disk.

**Attacked.** By another tester, by reading, and by running the finder's case again on real processes, with E empty and with E refilled. The confirmed write came back both times. No new case was run.
