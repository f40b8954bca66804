# A2066: a councillor that had lost its log voted twice

> **Current.**

**Found by** an independent, model-run test of other stores' public reports, at 13fd760d.

**How it showed.** With its folder `log` deleted, a councillor started, and signed a second vote for one step.

**Cause.** The guard looked only for `table`, and the votes are in `log`.

**Fix.** The table records that the log's folder has been made. From then on that always holds a term's folder, and a councillor refuses to start without one. Its firm must then rotate its key.

**What is left.** Damage inside a term's folder is [A2350](bug-a2350-damaged-record-of-votes.md).

**Test.** `TestACouncillorThatHasLostItsLogDoesNotStart`.
