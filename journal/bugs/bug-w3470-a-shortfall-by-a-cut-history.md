# W3470: a false "short" could be confirmed by a history that a restore had cut

> **Current.** Fixed. It needs rules before 4.

**Found by** reading, and shown on a union within one process.

**How it showed.** A credit was lost to a restore, and reads at a revision got no answer within a second. [The client's check](bug-w2005-false-short.md) then took the balance from before that credit.

**Cause.** Its way through the history skipped the guard that other repeats have.

**Fix.** It takes that guard for a repeat, and while a restore of the account's shard is in force. To take it always would refuse true shortfalls on that shard for good.

**Cost.** In those cases such a call is refused, or with an idempotency key is "unknown".

**Test.** `TestNoShortfallIsConfirmedByAHistoryThatARestoreHasCut`.
