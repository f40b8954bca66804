# L2244: a late stand-in deleted the last ledger of lost writes

> **Current.** Fixed. Found by an independent, model-run test of the operator's tools.

A former stand-in had 50 writes that a `recover` had given up. It returned once the new era's base had passed its own end, so it did not freeze. Having no records, it counted as proven, and deleted its copy.

Such a copy is now held against the base of each `recover` that it has missed, which the charter has.

A `recover` with a survivor names no base, and loses writes if the survivor lies or its disk has gone back. So a former stand-in now deletes its copy only once two members say that its receipts were kept,
as a copy with records does. Otherwise it is shown as frozen. That costs a `discard` if it has missed two recoveries.

One that wanted the records still filled over those entries, which was [L2831](bug-l2831-a-stand-in-fills-over-lost-writes.md).

**Limit.** Nobody asks an evicted server, so `status` does not show its copy. That copy is kept (`TestAnEvictedServerKeepsTheWritesThatARestoreGaveUp`).

Tests: `TestAStandInThatReturnsLateKeepsTheLedgerOfLostWrites` and `TestALateStandInKeepsWhatASurvivorHasLeftOut`.
