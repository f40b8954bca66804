# H2034: with 2,000 shards the advised `recover` was too large for one amendment

> **Current.** Fixed.

**Found by** an independent, model-run test of size and the passing of time, at 13fd760d.

**Cause.** The advice ignored `MaxAmendment`.

**Fix.** It has as many shards as fit, and says to run the command again for the rest. A shorter encoding would have needed new rules, and a bound all the same.

**Cost.** A restore of that size can take a second round of signatures.

**Test.** `TestTheAdviceForThousandsOfShardsFitsInAmendments`.
