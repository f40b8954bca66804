# H3445: councillors that had started too soon refused a second successor

> **Current.** Fixed in the procedure. Found by an independent, model-run test of the operator's tools.

**How it showed.** Two firms of four adopted their disks and started. A third's disk was refused, so all proposed again, as the manual said. The two councillors then exited, and nothing served. Nothing was lost.

**Cause.** A councillor's directory belongs to the first union in which it starts. The manual did not say that starting must wait for every firm's `adopt`.

**Fix.** The manual and `charter found` say so. A councillor that has started too soon says that the new proposal needs a new key. With new keys the same run served.

**Not built.** A directory could pass to another union if it has decided nothing. But a slip with two charters would then erase its votes, and it could vote twice.

**Test.** `TestGuideStartsASuccessorOnlyOnceAllHaveAdopted` holds only the manual's words. The tester's script starts too soon on purpose, so it still fails.
