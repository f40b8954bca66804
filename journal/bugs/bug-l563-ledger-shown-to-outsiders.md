# L563, L564: ledger shown to outsiders

> **Current.** Fixed under rules 4, also in the successor of such a union. Found by the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it showed.** A member that was cut off from both peers showed its ledger to any possible stand-in.

**Cause.** Such a member cannot tell a cut from a disaster, in which an old copy elsewhere needs the ledger.

**Fix.** A full member is itself the copy that the shard needs. So it now supplies only members, home servers, and servers that show a former seat.

Under rules 4 a server that is not full does the same, and also supplies any firm that was once at home there. That had been rejected, since a server found its former seat only among its receipts, which it truncates.
The last records could then stay apart from the ledger, which is [a loss](bug-l563-last-records-outside-the-home.md). So the newest certified epoch in which its firm sat is now stored with the shard's row. It counts for the firm, and so outlasts a new key.

**Cost.** One more certified epoch in the row of each shard that a server has left. A stand-in that left before rules 4, has restarted since, and has truncated all its own receipts is not supplied until a `recover` names it.

An adopted disk keeps that epoch, and a successor checks it by its predecessor's councillors.

**What is left.** An older program shows no seat if it is a candidate, so its want is an outsider's, byte for byte. Nor can a server store its seat while its firm may go back to that program.
So before rules 4, and in the successor of such a union, a server that is not full still supplies any candidate while two members are silent or lack the records.
To refuse there was tried. With candidates that show no seat, `TestTwoStandInsHaveEveryWriteBetweenThem` and `TestScatteredCopiesSurviveTwoLostDisks` failed: the last records never met the ledger, and the shard stayed down.

**Tests.** `TestAMemberThatIsCutOffShowsNoOutsiderTheLedger`, `TestAStandInThatIsCutOffShowsNoOutsiderTheLedger`, `TestAStandInOfASuccessorShowsNoOutsiderTheLedger`, and for the other side `TestASuccessorSuppliesAServerThatSatInItsPredecessor`, `TestAnAdoptedDiskKeepsItsLastSeat` and `TestScatteredCopiesSurviveTwoLostDisks`. `TestAStandInOfAnEarlyUnionsSuccessorShowsNoOutsiderTheLedger` is marked.
