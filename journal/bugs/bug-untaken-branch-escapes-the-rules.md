# The books did not bind a branch that was not taken

> **Current.**

An independent, model-run test found it, by the script `untaken-branch-escapes-the-rules`.

**How it showed.** A transaction compared a value, and its `else` would have created money. It took `then`, and got 200. No money was made.

**Cause.** The shards see only the chosen branch. The client showed them a forbidden action of the other, but looked only at rights.

**Mend.** It also shows them actions that break the books. It costs nothing.

An etcd transaction with a lease or a range sends the shards only the branch that it takes, so the gateway holds the other against its charter. It passes over ranges there, whose rights depend on the keys that exist.
It also lets the repeat of a payment through, if the firm was ever allowed to send it. To deny that would call a paid payment unpaid.

**Test.** `TestTheBooksBindABranchThatAComparedValueDoesNotTake` and `TestTheCharterBindsTheBranchThatALeasedTxnLeavesButNotARepeat`.
