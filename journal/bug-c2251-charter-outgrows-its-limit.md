# C2251: valid amendments can make the charter too large to read

> **Current.**

**Found by** an independent, model-run test of the operator's tools, at 13fd760d.

**How it shows.** After 29 `set-access` amendments of up to 4,000 rules, the file has over 64 MiB. No server starts from it, and `export` fails.

**Cause.** Each amendment keeps all its rules, and only readers know the limit.

**Open.** No fix was tried. An amendment should be refused that leaves too little room for later recoveries.

**Test.** `TestLongAmendmentsLeaveACharterThatCanBeRead` is marked.
