# Pages among millions of keys, and watchers through gateways

> **Current.**

## Does a page cost more in a large store?

**Ten million keys were not reached here,** but [later](measuring-afresh.md#ten-million-keys). Three million took 14 GB and 7 minutes, and there was room for 20 GB. By `bench` a key took about 8 kB and twice the time,
as nearly each has an entry of its own. So [manykeys](../internal/lab/bench/manykeys/main.go) writes one shard at a time.

    go build -o bin/ ./cmd/... ./internal/lab/bench/manykeys
    bin/ledgerwatch-lab up --dir DIR --servers 4 --firms 4 --shards 2000 &
    bin/manykeys -dir DIR FLAGS

All ran on three cores of a busy machine, where a page of a small store takes eight times as long as on 32 quiet ones. So these figures say nothing of the 200 ms, and only their ratios count.

| Flags | A page of 1,000: median of each eleven, ms | Best |
|---|---|--:|
| `-prefix a`, which stores 20,000 | 641, 550, 651 | 401 |
| `-keys 3000000`, and twice more with `-puts 0` | 634, 785, 1,044 | 385 |
| `-prefix v -keys 1000 -puts 100` | 1,211 | 729 |
| `-prefix d -keys 51000 -deletes 50000` | It had not finished after 55 s, writes included | |

With 150 times the keys the best page costs the same, and the median up to 1.6 times as much. Whether that is noise or the servers' tidying up after the load was not found.

**Old versions and deleted keys do cost.** With 100 shards, a page within a tag took 13 ms. With 10, 50 and 200 versions of each key it took 23 to 30, 87 to 140 and 160 to 560 ms.
A walk passes at most 64 versions of a key, and then asks the trie. Behind 20,000 deleted keys a page took 330 ms. That has no bound, since [each must be sent](cheaper-claims.md#what-failed-and-what-is-left).

An earlier load, with `--retention 40s`, stalled at 1.8 million when tests took its cores. Seats were still changing 100 s after those had ended, and it was given up.

## Four small changes

| Change | By itself, in single profiles on the three cores |
|---|---|
| [Rows that lie within 2 KiB](../internal/storage/disk/neighbours.go) are read with one system call, in whatever order they are asked for | Reading fell from 42% of a walk within a tag to 14%. Keys that were written far apart in time gain nothing |
| A watch's first round gives a shard 12 lines more than twice its last batch, to spare a second round | Not measured apart |
| A frame's rows are allocated at once, and its first 256 KiB are borrowed | Growing the list was 3% of a listing client. The borrowing did not show |
| A gateway sorts a batch by key only for a watcher that wants part of it | Not measured apart. The watchers' goroutines were under 1% of a gateway |

Together, and with [the new ticks](idle-servers.md), in turns on a 32-core AMD EPYC:

    bin/ledgerwatch-lab bench --servers 24 --shards 2000 --keys 20000 --duration 4s --rate 40000 --mix 0,50,50,0 --watchers 8 --pages 10
    bin/compare -systems ledgerwatch -keys 20000 -duration 3s -rate 20000 -then 40000 -mix 0,50,50,0 -watchers 8
    bin/compare -systems ledgerwatch -keys 20000 -duration 3s -rate 80000 -watchers 8

| | Before | After |
|---|---|---|
| Eight Go clients: changes' p99, ms | 1,377, 262, 259 | 256, 252, 255 |
| A page within a tag: median, ms | 19.7, 11.4, 12.3 | 12.2, 10.1, 13.0 |
| Eight gateways, 64 shards, 40,000 writes a second: changes' p99, ms | 273, 290, 292 | 278, 266, 268 |
| The gateways' µs for each write | 176, 174, 176 | 173, 171, 170 |
| The main job: more of servers' and gateways' time for a call than with no watcher | 7, 6, 4% | 6, 4, 6% |
| Its writes' p99, ms, without watchers and with | 482, 50, 36; 63, 66, 46 | 61, 49, 35; 73, 79, 63 |

The gains are 2 to 3% of the clients' and gateways' time, and none in the servers'. Most of a change's cost is hashing, TLS and copying 1.4 kB. The last row is no better, and perhaps worse; its host was noisy.
Gateways were not measured with 2,000 shards.

**A page within a tag still misses its 10 ms,** and its gain is within the noise. `bench` lists only after its load has ended, so no page has been timed beside one.
