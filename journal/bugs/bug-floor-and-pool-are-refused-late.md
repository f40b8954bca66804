# An account at its floor, and a large pool, get refusals late

> **Current.** Open.

**Found by** [work on the doors](../doors-and-shares.md).

**How it shows.** Of 4,000 payments at six times the capacity of an account at its floor, 377 failed late. So do calls of a fixed pool that is too large to be served in time.

**Cause.** Payments that wait for a lock leave the gate, and only keys that are put have a queue. A pool does not grow, so it is not taken for a flood.

**Fix.** An [earlier mend](bug-busy-key-refuses-late.md) refused pools that could have been served, and was undone.

**Test.** `TestTheExcessAtAnAccountAtItsFloorIsRefusedAtOnce` and `TestTheExcessOfAPoolIsRefusedAtOnce` are marked.
