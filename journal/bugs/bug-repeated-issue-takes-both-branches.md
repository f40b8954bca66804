# A repeated issue took both branches

> **Current.**

An independent, model-run test found it, by the script `repeated-issue-takes-both-branches`.

**How it showed.** An issue compared the value of `issued:usd/`. Its repeat, under the same idempotency key, took `else` and paid again. There was no fault.

**Cause.** The idempotency key is stored with the lowest key, but a try that issues passes over the sums of issues. So the tries of one request looked in different places, and so did its copies once the charter had changed.

**Mend.** `Txn.Homes` works the place out once, and every try has it. A request whose lowest key is a sum of issues has two possible places, so it first looks in the other. This needs no new rules.
For a request that compares a value, one place for both branches [did not match the last release](bug-releases-store-an-issue-apart.md), so a gateway also looks where that one would store each.

**Cost.** One more round trip for such a request, if it has an idempotency key. The look waits for adds that are under way on that key.

**Test.** `TestAnIssueThatNamesItsSumHasOneIdentity`.

**Rejected.** Always passing over the sums is simpler. But a gateway of the last release stores some requests with the sum, so a repeat across the two programs would pay twice.
