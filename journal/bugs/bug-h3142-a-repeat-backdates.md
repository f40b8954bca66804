# H3142: after a repeat, a restarted gateway left new payments in doubt

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A gateway's first call was the repeat of a put from 25 s before. Of the next 16 payments, three or four got 504.

**Cause.** A client sets deadlines by the clocks in its results, and a repeat has that of its first copy.

**Fix.** A repeat's clock is not used.

**Test.** `TestARepeatDoesNotBackdateAClientsNextTransaction`.
