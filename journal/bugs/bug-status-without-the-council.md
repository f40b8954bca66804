# Bug: a client that reached no councillor called serving shards stopped

> **Current.**

A client learnt epochs from the councillors, and from a shard's servers only when a call waited there. So if it reached no councillor, its status had no epoch for an idle shard,
and said that the shard did not serve. `TestAClientThatReachesNeitherTheLeaderNorTheCouncil` found that in its first run.

While no councillor answers, a client that asks a server for its status now asks first for the epochs of that server's shards.
