# A stalled shortfall kept credits out for the whole outage

> **Current.** Mended under rules 6.

**Found by** an independent, model-run reading of the rules. It has no script.

**How it showed.** A debit is prepared as short, and its decider on another shard stops. Every credit that would have covered it then waits, and is refused, against promise 196.

**Cause.** A short add leaves [a ceiling](bug-w2005-false-short.md), since a credit might get a lower revision and make "short" false. The ceiling lasted until the decision.

**Mend.** A revision is at most its transaction's deadline, and that is at most two seconds after its proposal. An add that is proposed later than that gets a higher revision. So it ignores the ceiling ([`judge`](../../reference/adds.go)).
The model of transactions has no ceilings, and was not changed.

**Tests.** `TestAStalledShortfallKeepsCreditsOutOnlyUntilItsDeadline`. `TestNoCreditMakesAnUndecidedShortfallFalse` expected the ceiling a minute later. It still does under rules 4 and 5, and under rules 6 the new test expects it up to the deadline.

`TestUnderRules5AStalledShortfallKeepsNoCreditOut` is marked, as the results of rules 5 cannot change.
