# Two payments under one idempotency key both applied

> **Current.**

An independent, model-run test found it, by the script `one-idempotency-key-pays-twice`.

**How it showed.** One payer paid two payees under one idempotency key. Both got 200.

**Cause.** The key counted only for a transaction's lowest key, which here was the payee's.

**Mend.** Under rules 6 it counts for each key that the transaction may write too. One that was prepared before the switch ends only the record that it had locked.

**Cost.** Two items in the trie for each such key, for a day. A caller that used one idempotency key for different transactions on one account now gets 422.

**Tests.** `TestTwoRequestsUnderOneIdempotencyKeyChangeNoKeyInCommon` and `TestATransactionThatSpansTheSwitchEndsNoOthersMemo`.
