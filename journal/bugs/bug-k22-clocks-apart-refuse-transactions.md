# K22: clocks that are apart have transactions refused

> **Current.** Fixed.

**Found by** [the check of payments from outside](../payments-from-outside.md).

**How it shows.** Transactions are refused between shards whose clocks differ. A server whose clock is far off also loses its seats.

**Cause.** One deadline must lie within two seconds ahead of the clock of every participant.

**Fix.** All shards go by [the union's time](../superseded/the-unions-time.md).

**Test.** `TestPaymentsGoOnBetweenShardsWhoseClocksAreApart`.
