# A4: a witness forgot a false message when it restarted

> **Current.** Signatures that wait are on disk.

**How it showed.** A witness lost power three seconds after a false message, and the rogue was never challenged for it.

**Cause.** What waited was only in memory. Two tests of this had been dropped.

**Fix.** [Strays](strays.md) are on disk, and a planned stop stores all that waits. The audit's row also keeps the end of a replaced line until its server has answered for it.

**Tests.** `TestBugLieIsForgottenIfItsWitnessRestarts`, and the two that are back: `TestSilentServerIsPursuedAfterItsWitnessRestarts` and `TestForkIsProvenThoughItsWitnessRestartsBeforeComparingIt`.

**Cost.** A new kind of row, and two more fields at the end of an audit's. A crash within about a second and a half still forgets the signature, as `TestBugLieIsForgottenIfItsWitnessCrashesAtOnce` shows.
