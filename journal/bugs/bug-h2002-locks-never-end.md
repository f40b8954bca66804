# H2002: a gateway's death left a busy account locked

> **Current.** Fixed.

**Found by** an independent, model-run test of transactions and watches.

**How it showed.** A gateway was killed amid a thousand payments between two accounts. A minute later one account could not be read, and no snapshot could be taken.

**Cause.** A shard made 32 inquiries at a tick, oldest first. Committed adds that waited for their turn took those places, and the undecided one for which they waited never got any.

**Fix.** Only undecided transactions are asked about, and none again while an inquiry is under way. A decided add gets a step only once its turn has come.

**Cost.** None known.

**Test.** `TestAnUndecidedAddEndsThoughManyOlderOnesWaitForIt`.
