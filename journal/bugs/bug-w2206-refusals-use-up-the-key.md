# W2206: a 400 or a 403 can use up the idempotency key

> **Current.**

**Found by** an independent, model-run test of the core, at 13fd760d.

**How it shows.** A request is refused, and is corrected under the same idempotency key. That gets 422. Nothing is written.

**Cause.** The gateway refuses only after a step that has left a memo: a blank put after its create-if-absent, and a transaction that compares a value after its first try.

**Fix.** A transaction that lacks a right is denied at its first try: see [H2207](bug-h2207-rights-of-one-branch.md). Under rules 4 [no refused try leaves a memo](bug-w2209-one-memo.md), and a blank put with an idempotency key is a tentative transaction.

At first a gateway that had not heard of rules 4 gave its repeat 422 (W2507). Now either way falls back on the other.

**Cost.** That put then has a transaction's receipt.

**Left.** Earlier rules have no write that can fail and leave no memo. A name of its own for the blank put would let a different write pass under the same key. Nor can a gateway refuse on reading that the key exists: the put may be the repeat of the one that created it, and only asking for its memo shows that, which leaves one.
Nothing false is answered, and nothing is written. The 422 is a refusal, and says to draw another.

**Tests.** `TestARefusedBlankPutLeavesItsIdempotencyKeyUnused`, `TestAGatewayOfEarlierRulesFindsTheMemoOfABlankPut`. `TestARefusedBlankPutLeavesItsKeyUnusedUnderEarlierRules` is marked.
