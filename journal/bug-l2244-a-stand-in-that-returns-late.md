# L2244: a late stand-in deleted the last ledger of lost writes

> **Current.** Fixed. Found by an independent, model-run test of the operator's tools.

A former stand-in had 50 writes that a `recover` had given up. It returned once the new era's base had passed its own end, so it did not freeze. Having no records, it counted as proven, and deleted its copy.

Such a copy is now held against the base of each `recover` that it has missed, which the charter has.

**Limit.** A `recover` with a survivor names no base. It loses writes only if the survivor lies or its disk has gone back, and a late stand-in does not show that.

Test: `TestAStandInThatReturnsLateKeepsTheLedgerOfLostWrites`.
