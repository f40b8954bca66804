# W3425, W3426: two more repeats were denied though they had applied

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors, after the fix of W2011.

**How they showed.** The repeat of a write that had applied heard "refused, with no effect".

| | When | Cause | Fix |
|---|---|---|---|
| W3425 | Under rules 4 the right was gone, and the repeat came by the other API or across the switch | A gateway has two forms for some calls, and tries the second if the idempotency key is in use. A shard said so only to a client with rights | Any memo of the firm now comes before rights |
| W3426 | Under earlier rules it came through a client of the firm that never had the right | A client asked only whether it could itself have sent a copy | It asks that of all its firm's clients |

We also weighed trying the second form after any denial. That takes a change at each place that has two forms, and doubles the cost of every denial.

**Cost.** A client with no right can learn that its own firm has used an idempotency key that it knows, on a key that it knows. A different call under that key gets 422, and no longer 403.

**Tests.** `TestARepeatInAnotherFormGetsItsOutcomeWithoutRights`, `TestAClientWithoutRightsDeniesNoWriteOfItsFirmUnderEarlierRules`.
