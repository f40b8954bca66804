# H2033: the council refused the evictions that `charter disks` advised

> **Current.** Fixed.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it showed.** Two servers were gone, and a third was merely down. The advice left out the third's shards, but evicted their other members. With five firms it also left too few.

**Cause.** Evictions were advised shard by shard, and never checked.

**Fix.** One is advised only if the charter takes it, and each shard that is not recovered keeps two members.

**Test.** `TestTheCouncilTakesTheEvictionsThatAreAdvised`.
