# L1526 to L1528: surviving disks held writes that they did not show

> **Current.** All are fixed. Each takes two members of a shard to lose their disks.

A script made random outages under writes, destroyed two members' disks, and asked where a successor union would begin on the rest. In 2 of 170 seeds that was before an acknowledged write. With the mends it was in none of 320.

**L1526.** A server that stands in a second time sets aside the end of its first turn, which may be all that joins it to the next stand-in. Its manifest left those entries out, so the successor gave up everything since that turn.
A manifest's trails now go on through entries that are set aside. Test: `TestASuccessorGetsTheEndOfAStandInsFirstTurn`.

**L1527.** The closers were lost before anybody else had their base. A `recover` then [takes a tail of the last epoch that served](bug-l761-tail-of-an-earlier-epoch.md), but a successor took none, and lost the last second.
A manifest now shows that tail too, and whether its disk is stranded. An older manifest gives the base that it did. Test: `TestASuccessorGetsTheTailOfTheLastEpochThatServed`.

**L1528.** That mend showed a fault in `recover` itself. A server sought its tail by process, and not by epoch. If it had since vouched for the entry that opens a later epoch, under the same leader, it showed that vouch.
The advice rejected that as not of the epoch, and named the last stored receipt, without the acknowledged writes after it. Test: `TestTheEntryThatOpensAnEpochHidesNoEarlierTail`.
