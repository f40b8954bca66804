# H2093: four watches of the future hung others'

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** After a gateway's restart, a watch that had to catch up got nothing.

**Cause.** While a subscription began, every watcher asked for itself. Those of a future revision kept the four places for that.

**Fix.** A watcher gives its place up once the subscription turns out to be behind it.

**Test.** `TestWatchersOfTheFutureHoldUpNobody`.
