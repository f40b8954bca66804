# L2041: a late commit cut histories

> **Current.** Fixed, but for [L2320](bug-l2320-hours-late-under-earlier-rules.md). Found by an independent, model-run test of transactions and watches.

A transaction committed after an outage, at its old revision. Once that had expired, refilled members had one of a key's five recent versions, and a watch skipped the rest.

A fill followed the shard's chain only to the first expired revision. The chain is in the ledger's order, so unexpired versions lay behind it.

[The horizon](../what-has-expired.md) now stays behind by as much as a commit was late. Under earlier rules it stays an hour behind, and a copy whose fill has ended at a transaction's version makes no claims about what may lie behind that.
Versions are kept that much longer.

Tests: `TestALateCommitHidesNoVersionsFromAFill` and `TestACommitThatIsHoursLateHidesNoChanges`.
