# L61: a rogue that shows a receipt without its records stalls a restore until a second `recover`

> **Current.** Open. No mend has been tried yet.

**Found by** the project's own scenarios and simulator.

**How it shows.** `TestAFalseAccountOfADiskCostsARestoreOnlyASecondAmendment` bounds the harm.

**Cause.** A receipt does not prove that its holder has the records.

**Test.** No marked test has been written yet.
