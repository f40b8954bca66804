# The simulator judges what disks keep and free

> **Current.**

**The problem.** Versions were lost for good in fills after `history` had been made longer, and fills starved on narrow links. The simulator saw neither: its links had no bandwidth, and it never looked at old versions.

**The check.** With `--keeping`, each lane of a link carries 25 or 250 Mbit/s, and the firms amend `retention`, `history` and `history-window` between 2 s and an hour.
The oracle keeps its own horizon, by the shortest terms that any ledger or running server may still go by. Once the shards are home and nothing fills, each home server must have every version and value above that.
Then all terms become 2 s, and within a minute every replaced version must be gone.

**Result.** Of the first 200 seeds with `--newest-rules`, none broke either demand, over 22,334 versions. With the oracle's horizon left at zero, 33 of 80 broke the first, so it does see a missing version.
Seed 17 broke another promise: its shard's clock had run ten minutes ahead, and it took no writes.

**Limits.** A shard that has had a `recover` need keep no old version. Lanes and links do not share their bandwidth, and their queues have no bound. Freed bytes are not counted.
