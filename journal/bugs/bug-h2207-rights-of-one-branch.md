# H2207: with a compared value, access rules bound only the branch that was taken

> **Current.**

**Found by** an independent, model-run test of the core, at 13fd760d.

**How it showed.** A transaction with a forbidden `else` got 200. Nothing forbidden was written.

**Cause.** The shards were sent only the chosen branch.

**Fix.** If the client's charter forbids an action, the first try has that in the branch which it never takes. So it is the shards that deny it, and under rules 4 a repeat still finds its memo. It costs an allowed transaction nothing.

**Test.** `TestAComparedValueNeedsTheRightsOfBothBranches`.
