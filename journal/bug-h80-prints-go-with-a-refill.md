# H80: a refill deleted the prints, and a rogue can withhold them

> **Current.** Partly fixed. No wrong answer is given.

**How it showed.** A replica that was refilled deleted its [prints](bug-w2-a-shard-that-went-back.md), and had them again only if a peer supplied them. If none did, it could not tell a client whether its log passes through an older point.

**The fix.** Prints stay in the [spare](bug-l37-history-freed-with-the-old-copy.md) with the versions, until none is missing, or for `history`. The replica takes a row from there if its hash is the one that it seeks.

**What is open.** Rows are checked from the newest back. If both honest replicas are refilled, and only the rogue has the rows since the old copy, it can withhold those. The older ones then cannot be tied to the log.
A client whose last point is among them has no two firms' word, and waits. Its calls say so, its gateway's `status` names the shard (`TestAShardIsNamedWhileNoTwoHoldersKnowAPoint`), and a waiver ends that. To trust the spare unchecked would vouch for a branch that may have been given up.

**Tests.** `TestRefilledReplicaTakesPrintsFromItsOwnSpare`. `TestClientIsServedAlthoughARogueWithholdsAStretchOfPrints` is expected to fail.

**The cost.** The disk has the prints twice until they are fetched again. While any is missing, the spare's versions stay too.
