# What a watch of 2,000 shards costs

> **Partly superseded** by [cheaper-claims.md](cheaper-claims.md): eight watchers now keep up, and cost less. [Watermarks](idle-shards-sleep.md) have since replaced most ticks.

## The problem

A watch may give a change only once every shard's clock has passed it, and only a synced entry moves a clock. The plan was a tick each 100 ms while watched:
20,000 entries a second on an idle union, each synced by three servers.

| Option | Verdict |
|---|---|
| Each watcher reads each shard's clock through the ledger | Not built: 160,000 more calls a second for eight gateways. |
| Each server promises once, for all its shards, to vouch for no earlier time | Not built. The promise must outlive restarts and pass through closings, which puts a clock into the safety argument. |
| A tick moves the clock ahead of the present | Not built. The next write's revision is then ahead too, and waits as long. |
| Ticks on demand, on a grid | Chosen. |

A leader ticks only when a reader waits for a revision above its clock. Watchers ask for revisions on a grid, so one tick serves them all, and a write may spare it.
After a batch with no change, a watcher asks for the next whole second, at which shards tick anyway. A leader that sees a change says so, and the watcher asks again through that.
So a watch of keys that do not change costs no entry, which `TestAQuietWatchCostsNoTickAndStillHearsAtOnce` counts. A leader that keeps quiet delays a change by a second.

## The step

All runs are `bench --servers 24 --shards 2000 --keys 20000 --watchers N` for 4 or 5 s, on one 32-core AMD EPYC with noisy neighbours. Each watcher is one of the load's own Go clients, and follows every key with its values.
The main job is at 100,000 calls a second, and the writes are `--rate 40000 --mix 0,50,50,0`. Each cell has three runs.

| Step | 40,000 writes a second, one watcher: p99, ms | Main job, eight watchers: p99, ms | Their cost in servers' time for a call |
|---|---|---|---|
| 100 ms | 197, 200, 613 | 408, 432, 1,189 | +10%, +11%, +13% |
| 200 ms | 318, 325, 328 | 347, 364, 389 | +5%, +8%, +8% |
| 100 ms again, on a noisier host | 272, 383, 522 | 709, 825, 4,866 | +16%, +17%, +59% |
| **150 ms and larger rounds,** beside that | 249, 256, 291 | 288, 348, 468 | +11%, +12%, +13% |

The last row also has unrelated changes, and its two own were not measured apart. A round had 8 MiB for all shards, which is two changes each, so a watcher that fell behind took ever more rounds.
It now has 24 KiB for each, and a shard that was busy in the last batch gets more.

**Missed.** Eight watchers cost the main job 10 to 12% of its calls for each core, against a target of 10%. On this one machine they also raise its writes' p99 from 35–52 ms to 95–137 ms.
At 40,000 writes a second eight watchers fall behind, with a p99 of 1.5 to 3.6 s and rising: that is 480 MB a second, from 24 servers into one process. Which end limits it was not found.

An idle server with 25 seats took 5.2% of a core, and 5.0% with a quiet watch, in one sample of 10 s each on four crowded cores. So a quiet watch adds nothing that shows, but the target of 2% is missed.
