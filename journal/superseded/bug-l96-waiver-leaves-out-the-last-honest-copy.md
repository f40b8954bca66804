# L96: a waiver left out the last honest copy of a confirmed write

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. [L126](bug-l126-waiver-beside-a-disk-with-its-stamp.md) extends it to a disk that goes back without a reboot. [L127](bug-l127-early-eviction-of-the-last-copy.md) is where it stops.

**How it showed.** Found by a tester of [the rule for doubts](doubts.md), in random histories. A write is confirmed. C is then cut off, and B loses its disk. The firms take C for dead, and replace it by a waiver.
The rogue A shows a copy from before the write, and the shard goes on from that. Once C had said that no seat had moved, reads that missed the write were confirmed. An honest A on an old disk did as well.

**Cause.** The holders from before a waiver were asked about moves, and not about writes.

**The fix** is in `internal/server/lastcopy.go`. Nothing is confirmed until two of the three old holders have handed over, as before. Each must now answer for the writes too.

1. One that is left out hands over only once two holders have the last version that it may have helped to confirm.
2. One that has not caught up since it last started without a stamp first waits for that word from each that is left out.
3. A proof against one of the three no longer ends the wait. One of the other two must hand over.
4. If a server that is still awaited says that the shard lacks its writes, the holders stop, as [after a missed move](bug-w33-plain-reads-after-a-missed-move.md). Neither `grace` nor a restart ends that, and the server keeps its copy meanwhile.
5. `status` shows `missed`, and names a waiver that seats that server. A holder gives way to it only once its versions lead back to the last that the holder may itself have helped to confirm. So a rogue's fork undoes nothing that is confirmed.

Of two that have handed over one is honest, and it either has every confirmed write or has seen the shard go on with them. To replace one holder beside two that have lost nothing waits for nobody.

A second waiver got round this, until [H209](bug-h209-second-waiver-unseats-the-only-copy.md).

**Why it also stops for writes that were only acknowledged.** Let C lead, and commit a write with B. A rogue A can commit it too, confirm it together with B, and tell C nothing. Once B's disk is lost, C sees just what it would if A had been cut off.
So C cannot hold back only for what it has seen both peers commit. A first attempt was undone because of this cost. It is now accepted, since the other choice loses confirmed writes.

**Cost.** If a waiver leaves out a holder with committed writes that the shard lacks, beside a lost disk or a reboot, the shard stops when that holder returns. The firms choose: the named waiver undoes what was written since the first, and an eviction gives up the older writes.
A rogue can feign that ([H184](bug-h184-left-out-rogue-stops-a-shard.md)). Confirmations [wait for a dead holder](bug-h95-waiver-waits-for-a-dead-holder.md) in two more cases: beside an exposed one, and beside one that had heard it since a reboot but had not caught up.
Of about 2,000 runs of the simulator, nine needed an eviction and one the second waiver. There is a row for each shard, and `RosterAsk`, `HoldingAsk` and `Holding` have more fields.

**Tests.** `TestWaiverThatLeavesOutTheLastHonestCopyLosesNoConfirmedWrite`, `TestGraceEndsNoStopForTheLastCopy`, `TestProofAgainstTheRogueEndsNoWaitForTheLastCopy`, `TestStopForTheLastCopyEndsIfTheFirmsGiveItUp`,
`TestShardGoesBackToAPassedOverCopyThatItStillAwaits`, `TestRogueThatIsLeftOutStopsNoShardWhoseHoldersHaveLostNothing` and `TestHoldersGiveWayToNoCopyThatLacksAConfirmedWrite`. Some older ones [were replaced](replaced-tests.md#a-shard-that-stops-for-the-last-copy).

**Attacked.** By another tester. On real processes, with an old disk and an empty one, the shard stopped and the named waiver brought the write back, also across restarts. One way of restarting was [H173](bug-h173-holder-starts-with-the-second-waiver.md).
With that fixed, about 800 random histories in tests lost no confirmed write, and all served again. They had reboots, lost disks, partitions, moves and further waivers, but no rogue, and none outlasted `grace`.
A leader in doubt whose followers confirm its writes, and which a later waiver leaves out, got round it. That is [L171](bug-l171-leader-in-doubt-is-left-out.md).
