# H21: a successor kept to a discarded branch

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. A successor was fetching the records of a fork's losing branch. Its supplier gave that branch up, and the successor went on asking for it. The guilty server kept its seat.

**The cause.** A successor turned to a newer root only if its supplier said that the old one was gone. This supplier still had the old trie, with the new branch's values.

**The fix.** It also turns when a part does not match its root.

**Tests.** `TestBugSuccessorKeepsToTheRootOfADiscardedBranch`.

**The cost.** None.
