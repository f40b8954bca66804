# A gateway without the councillors refused every get with a receipt

> **Current.**

Found by an independent, model-run test: `http-gets-stop-without-councillors`.

**How it showed.** Each plain get over HTTP waited 10 s and got 503, even for an old value. With `Ledgerwatch-Receipt: false` it was served.

**Cause.** No caller is told a revision before the union's time has passed it. A get without a receipt was given an earlier one at which its record was the same. One with a receipt waited for the shard's clock, which that receipt names.

**Mend.** Both get the earlier revision. The receipt's clock is later, but all that it says is true: the key had that record then.

**Cost.** While a gateway lacks the time, a receipt's clock may be above the revision of a write that begins later on another shard. Order calls by the revisions in answers, and not by that clock.

**Test.** `TestOldValuesAreGotWithoutTheCouncillorsAndAfterARestart`.
