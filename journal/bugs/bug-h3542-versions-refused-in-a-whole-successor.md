# H3542: a successor that had lost nothing refused to compare versions

> **Current.** Open, if the successor was founded before rules 4.

**Found by** an independent, model-run test of the fix of [L3427](bug-l3427-a-guard-from-before-the-restore.md).

**How it showed.** A successor was founded from every disk of a union at rules 3. Each comparison of a `version` got 400, for good.

**Cause.** The client took every succession for a restore.

**Tried.** It went by `ranking.LossyRestores`, as its other check of versions does. But a successor from old snapshots of disks can pass for whole, and a guard on a lost version then overwrote a write (L3546). That is worse, so the fix was undone.

**Test.** `TestVersionsAreComparedInAnEarlyUnionsWholeSuccessor` is marked.
