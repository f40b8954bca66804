# H2095: from the 65th on, a tag's watch stops with any shard

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** Of 80 such watches, the last 16 fell silent when an unrelated shard stopped.

**Cause.** They join the wide subscription, which needs every shard.

**Fix.** They share one subscription for each shard, whose feed asks only that shard (`Feed.Beside`). Merely lifting the bound would fill the client's places for readings.

**Cost.** A round for each such shard, where one served all. It was not measured.

**Test.** `TestNoWatchOfATagNeedsAnotherShard`.
