# H2095: from the 65th on, a tag's watch stops with any shard

> **Current.** Open.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** Of 80 such watches, the last 16 fell silent when an unrelated shard stopped.

**Cause.** They join the wide subscription, which needs every shard.

**To try.** One subscription for each shard, with a list of spans. Merely lifting the bound would fill the client's places for readings.

**Test.** `TestNoWatchOfATagNeedsAnotherShard`.
