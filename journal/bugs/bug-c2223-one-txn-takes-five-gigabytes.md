# C2223: one small transaction took a gateway to 5 GB

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** 256 gets of 1 MiB of zeros took 5,008 MiB, and got 504.

**Cause.** Only the values' bytes were counted before the answer was encoded, and JSON spells each zero in six.

**Fix.** Transactions, ranges and watches count that first. A large reply over gRPC is also counted before it is encoded. A transaction that only reads is refused.

**Cost.** One more pass over each value.

**Test.** `TestAnAnswerThatHasNoRoomIsNeverEncoded`.
