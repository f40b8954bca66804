# A4: a witness forgot a false message when it restarted

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Signatures that wait are on disk.

**How it showed.** Found by the review of fc58454. A witness lost power three seconds after a false message, and the rogue was never challenged for it.

**Cause.** What waited was only in memory. Two tests of this had been dropped.

**Fix.** [Strays](strays.md) are on disk. At first a signature became one only after half a second, so a crash within two seconds still forgot it.
Now each batch stores the signatures that it has read and could not verify, and a tick ends the batch if there are any. So nothing leaves a server between its reading a signature and storing it,
and a crash in those 50 ms is the same to everybody as the loss of the message on its way. The audit's row also keeps the end of a replaced line until its server has answered for it.

**Tests.** `TestBugLieIsForgottenIfItsWitnessRestarts`, `TestBugLieIsForgottenIfItsWitnessCrashesAtOnce`, `TestLieIsOnDiskBeforeAnythingLeavesItsWitness`, and the two that are back: `TestSilentServerIsPursuedAfterItsWitnessRestarts` and `TestForkIsProvenThoughItsWitnessRestartsBeforeComparingIt`.

**Cost.** A new kind of row, and two more fields at the end of an audit's. A row is written and deleted for each signature that waits past the end of a batch, as for the third replica's feed. With four servers and 3,000 operations a second, two runs each way showed no difference in processor time or in bytes written.
