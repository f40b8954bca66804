# A caller that may only add finds a balance by overflow

> **Current.** Open.

**Found by** reasoning, while [a like bug](bug-receipt-shows-a-hidden-balance.md) was mended. It has no script.

**How it shows.** The caller adds 2⁵⁰ until an add is refused, and then halves the amount. Against a union in one process, it found a balance of 1,234,567 exactly, in 5 s. The account is then full, which its history shows. Balanced books stop it, since the money must come from somewhere.

**Cause.** A shard bounds the sum of a firm's adds to a key that the firm may not read. It knows nothing of a gateway's callers.

| Weighed, and not built | Why not |
|---|---|
| Sum each caller's adds in the gateway's memory | Each restart, and each other gateway, gives a new allowance |
| Lower the largest add | Honest credits would be refused, and the attack only takes longer |
| Have the request say that its add is blind, so that the shard counts it | This would mend it, and needs new rules |

**Test.** `TestACallerThatMayOnlyAddCannotMakeAnAccountOverflow` is marked.
