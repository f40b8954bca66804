# W5: a Txn was called refused, though its write had applied

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A Txn that has sent a write is never said to have had no effect.

**How it showed.** Found by the review of fc58454. A leader forked. A Txn's write conflicted on one branch, and applied on the one that survived. The leader ignored the read that followed the conflict, and the caller was told "refused, with no effect; it is safe to send again".

**Cause.** The failure of a Txn's last operation was given as the Txn's, whatever had been sent before.

**Fix.** "No effect" is said only of a write that never left its client, and that now holds for a Txn as a whole. Any failure after a conflict is an unknown outcome, whether or not the caller asked for confirmation.

**Test.** `TestBugTxnIsCalledRefusedThoughItsWriteApplied`.

**Cost.** A Txn that runs out of time on a contended key used to be refused. Its caller must now read the key, or send it again with a condition.
