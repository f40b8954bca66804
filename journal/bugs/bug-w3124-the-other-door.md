# W3124: a transaction of one write was no repeat at the other door

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** Sent over etcd's API and repeated over HTTP, or the reverse, it got 422, with the advice to draw a new idempotency key.

**Cause.** Over etcd's API it is made as a plain write, whose memo is of another kind.

**Fix.** Each door tries the other form if its own is turned down. To change either form would break the repeats of older gateways' calls.

**Test.** `TestATxnOfOneWriteIsRepeatedAtTheOtherDoor`.
