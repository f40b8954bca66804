# W2012: with a compared value, the idempotency key belonged to another record

> **Current.**

**Found by** an independent, model-run test of transactions and watches, at 13fd760d.

**How it showed.** Under one idempotency key, two different writes of one record both applied, and writes of two records got 422.

**Cause.** Only the first try has the caller's key, and it named only the keys that it reads.

**Fix.** Under rules 4 every try names the transaction's lowest key: an account by an add that is never made, and any other key by a comparison that always holds.

To move the memo at once would have been worse than the bug. Repeats are most likely while gateways restart, and one that went from an old gateway to a new one would have paid twice.
So under earlier rules the tries are as they were, and a claim before them files the key under the lowest one. A repeat finds out which way its first copy went, so it may cross the switch of rules.

At first we kept the chain of memos under rules 4 too. [W2209](bug-w2209-one-memo.md) showed that to be wrong.

**Cost.** Under rules 1 to 3, one more round trip if the lowest key is not read. There the key also still counts for the lowest key that is read, so its use for another record can be refused with 422.

**Tests.** `TestAnIdempotencyKeyBelongsToTheLowestKeyThoughAValueIsCompared`, `TestARepeatFindsTheMemosOfAnEarlierProgram`.
