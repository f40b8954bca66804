# H2034: with 2,000 shards the advised `recover` was too large for one amendment

> **Current.** Fixed.

**Found by** an independent, model-run test of size and the passing of time, at 13fd760d.

**Cause.** The advice ignored `MaxAmendment`.

**Fix.** It prints as many amendments as it takes, with any evictions in the last. A shorter encoding would have needed new rules, and a bound all the same.

**Cost.** A restore of that size can take a second round of signatures.

**Test.** `TestTheAdviceForThousandsOfShardsFitsInAmendments`.
