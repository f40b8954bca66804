# L2040: a move to new servers deleted history

> **Current.** Fixed. Found by an independent, model-run test of the core.

`history` had once been made longer. Then a shard's three servers were replaced, and the old ones were away for 75 s. A key's 1,000 versions became 142, and the old servers deleted their copies.

A fill passed over a version once every member and home server had denied it. Those were all filling themselves, and the holders' silence counted as their turn.
It was allowed for anything older than the shortest term ever, even if written since.

Now [the state says what has expired](../what-has-expired.md). Under earlier rules the word of a server that is filling no longer ends the wait for a silent one.
The cost is that a fill waits for as long as the holders are away.

Tests: `TestServersThatAreFillingWaitForThoseThatHaveTheVersions`, under rules 3 and 4, and `TestNoWordCountsAgainstTheHorizonInTheState`.
