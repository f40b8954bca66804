# Cheaper pages, and watchers that share their work

> **Current.**

## The problem

A page of 1,000 within a tag took 38 to 48 ms, against a target of 10. At 40,000 writes a second [eight watchers fell behind](watch-ticks.md).

| `bench --servers 24 --shards 2000 --keys 20000`, three runs of 5 s on a quiet 32-core machine | Earlier, on another such machine | After |
|---|---|---|
| A page within a tag: median, ms | 38, 41, 48 | 11.9, 12.9, 13.8 |
| 40,000 writes a second, eight watchers: their p99, ms | 1,500 to 3,600, and rising | 263, 263, 302 |
| The main job at 100,000, eight watchers: more of the servers' time | 11 to 13% | 2.2, 2.4, 3.6% |
| Its writes' p99, ms, without them and with | 35 to 52; 95 to 137 | 30 to 35; 58 to 66 |

The third row flatters: watchers fill the machine, and servers then batch more. The main job's median write rises from 14 to 20 ms.
*After* also has a cheaper main job, and `bench` now gives its process a processor more for each watcher, where all eight had shared eight with the load. Neither was timed apart.

These watchers are Go clients. `compare -watchers 8` watches through gateways, and then the machine is full: beside 80,000 calls a second, the servers spent 8 to 12% more,
the median write rose from 24 to 91 and 132 ms, and changes had a p99 of 452 and 913 ms. At 40,000 writes they met [H1320](bugs/bug-h1320-a-watcher-that-never-catches-up.md). Neither was run again after its mend.

## Each change

These figures are from single profiles on three busy cores.

| Change | By itself |
|---|---|
| Watchers choose the same members, stay on one grid, and [share one walk](../internal/server/walks.go). A walk finds its first change by bisection | Claims fell from 18% of the servers' time with eight watchers to 8% with four. They were not run with equal numbers |
| A server looks only once at an ask's settled shards | Looking was 2.4% of its time. Not measured again |
| Rows are read in groups, with one iterator, and the disk gathers recent rows in stretches | A page within a tag took 17 to 26 ms, against 43. The stretches [had gained nothing](claims.md) without the groups |
| A listing's first round asks for a little more than the page | With exactly the page there was no stop, and by arithmetic the second round fetched as much again. Not timed again |
| Over deleted keys, rounds double | A page of two crosses 600 in at most eight rounds. By arithmetic it took 32 |

## What failed, and what is left

- **Reading neighbouring rows with one system call** gained nothing. Even keys that were written together lie too far apart in the log.
- **A page within a tag still misses.** A clock's read, the walk, the transfer and the client's check come one after another, and the walk is half of it. To overlap them the client would have to know where to cut the page.
- **Deleted keys are still sent,** up to 1,024 from a shard in a round. A claim that left one out would be provably false, so skipping them takes a new kind of query in what an auditor trusts.
- **Ten million keys were not tried.** By arithmetic they take over 25 GB. A page of all shards took 69 to 72 ms with about 75,000 keys, and 79 ms with 200,000.
