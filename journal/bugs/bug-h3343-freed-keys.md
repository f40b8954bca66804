# H3343: a payment that waited behind a stalled one stopped its tag

> **Current.** Fixed, in rules 4.

**Found by** an independent, model-run test of the fix of [H2015](bug-h2015-tag-stalls-on-other-shard.md).

**How it showed.** A payment to an account stalled, as its other shard had stopped. A second to that account was made. Ranges over the second payer's tag were then refused.

**Cause.** The second add waits for its turn, so its transaction stays unfinished. Claims had to stay below it on all the keys that it writes, though it had left their versions.

**Fix.** The state says which keys an unfinished transaction has freed. An add that waits keeps its key's number, so that it can say so when its turn comes. A server and a verifier go by one function of that.

| Also weighed | Why not |
|---|---|
| Go by the keys' own locks | A false state could frame a server that fills from it |
| List the keys that still wait, when the transaction is decided | A false state could have it decided again, and the list grow after a server had relied on it. Freed keys are only ever added to |

**Cost.** Up to 20 bytes of state for such a transaction. At first each freed key also counted as a lock, which caused [H3541](bug-h3541-freed-keys-fill-a-shard.md).

**Tests.** `TestATagIsReadThoughItsPaymentWaitsBehindAStalledOne`, `TestAClaimMayPassTheKeysThatAWaitingPaymentHasFreed`.
