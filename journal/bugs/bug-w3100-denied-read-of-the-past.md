# W3100: a repeat whose read at a revision was denied heard "no effect"

> **Current.** Fixed.

**Found by** an independent, model-run test of the core.

**How it showed.** An etcd Txn with an idempotency key read a rate at a revision, and booked a trade. The firm lost the right to read the rate. The repeat got `PermissionDenied`, though the trade was booked.

**Cause.** As for [W2702](bug-w2702-repeats-that-read-the-past.md), a gateway makes such reads before any shard looks for a memo. That fix covered only an expired revision.

**Fix.** With an idempotency key, the denial is "unknown" if any client of the firm has ever been allowed that read. Otherwise no earlier copy can have passed.

**Cost.** A first copy hears "unknown" too, once that right has been taken away.

**Test.** `TestARepeatIsNotToldThatItsReadOfThePastIsDenied`.
