# H2331: a second `recover` was advised needlessly

> **Current.** Fixed.

**Found by** `TestNothingIsAdvisedWhileTwoStandInsCanFill`, in one seed of 120, once a new frame had shifted its timing.

**How it showed.** A survivor began an era with two stand-ins, and came back on a backup. It had all the records, which were only slow to come. `status` advised another `recover`.

**Cause.** A copy showed its epoch's base only if that was beyond its newest receipt. Where the two were one entry, it showed the receipt, and so ranked as a copy of the era before.

**Fix.** It shows the base then too, if that is of a later era. This costs nothing. A first guess, that the test had seated the wrong servers, was wrong.

**Test.** `TestACopyWhoseNewestReceiptIsAnErasBaseRanksInThatEra`.
