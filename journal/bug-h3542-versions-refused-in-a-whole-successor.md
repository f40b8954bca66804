# H3542: a successor that had lost nothing refused to compare versions

> **Current.** Fixed.

**Found by** an independent, model-run test of the fix of [L3427](bug-l3427-a-guard-from-before-the-restore.md).

**How it showed.** A successor was founded from every disk of a union at rules 3. Each comparison of a `version` got 400, for good.

**Cause.** The client took every succession for a restore.

**Fix.** It goes by `ranking.LossyRestores`, as its other check of versions does.

**Test.** `TestVersionsAreComparedInAWholeSuccessorUnderEarlierRules`.
