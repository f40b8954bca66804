# A1203: a false answer was forgotten once its member had been asked again

> **Current.** Fixed.

A direct read asks a member again if its ledger is shorter than another's and its record differs. The first answer was dropped, so a rogue that was an entry behind could give a false record, then the true one, and go unproven.
No caller got a wrong value. `TestLongRogues/stale-read` failed once for it, on a crowded machine.

Such answers are now kept until the read ends. Each that its record contradicts is handed in. Nearly all the others are true, and at the intended load they are too many, so each server's go at two a second, after a burst of 64.

**Test.** `TestALieIsProvenThoughItsTellerIsAskedAgain`.
