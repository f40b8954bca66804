# What is left of mass failures and slow returns

> **Current.** [settling.md](settling.md) has the mends and their figures. A verdict that names no run or test is from reading.

| What was known or suspected | Verdict |
|---|---|
| Calls go on failing after three firms return | **Open, and shorter.** On 32 cores they fail for 8 to 25 s, where the aim is 3. The script `three-firms-return` passed both its runs, with failures for 15 and 21 s |
| Late challenges keep 80 servers from settling | **Not shown again.** Both runs of `challenges-feed-on-delay` were void, as calls failed before the fault. Each ended with every shard at home and no call failing |
| A thousand servers do not settle | **Mended** on machines with room, in one run. Full machines were not tried again |
| The peak times out for seconds with no fault (K21) | **Traced,** and not seen since gets are dated: see below |
| A restarted server on a full core takes minutes (H2110) | **Open, and shorter.** 750 shards on one core took 17 to 33 s. The marked test, with 1,500, still misses its 30 s |
| `firm-returns` breaks at times | **Held** in eight runs of eight, on two cores of a crowded host. It is in CI's draw again |
| A union whose idle shards fill its core is slow to settle (K19) | **Open.** The marked test's union did not even start on our crowded host. Statuses took a fifth of its servers' time, and the council half of the core. Answering all gateways from one status is left to try |
| Eight servers with 20,000 shards do not settle after one kill | **Open:** see below |
| A return after five minutes takes over a minute (H1287) | **Mended** in the simulator. Not run with 240 servers |
| Stand-ins keep their seats after nine faults (`pay-failover`) | **Not seen** in the eight runs that ended. Stalls that are common no longer move seats |
| Puts take 5 to 10 s in a failover | **Open.** With the shared disk crowded, `pay-failover` broke that promise in six runs of six, three of them by payments that met locks or slow shards. With its files in memory it held in three of three, on the same cores. So we suspect slow syncs, of which [the council now needs fewer](bugs/bug-slow-council-syncs-stall-failover.md). Three of the six came after that. It stays out of CI |
| A slow server goes after 4 s beside others' stalls | **Mended,** in the simulator |
| A failover takes 6 s if the councillors' syncs take 200 ms | **Mended:** 3.2 to 3.6 s |
| A server's own pauses restart all its waits, so a `recover` took 100 s | **Mended** as a rule: pauses restart one wait at most 20 times. The `recover` under pauses was not run again |
| Two tests of leases failed under the race detector on a third of a core | **Not tried** |
| Several refills on full cores fail calls | **Open,** and not run. A server already fetches nothing while its index is behind |
| A salvage file is written on the server's one goroutine | **Open,** and not measured. The copy must not change while it is read, and a server that gives up a tail must have the file first |
| A leader's memory grows with the shards that it leads | **Open,** in another form, and not run. It keeps no append for a challenge any more. But each shard may hold 8 MiB with no receipt, until the follower that does not vouch is replaced, and only the queues have a bound for all shards together |
| A server runs out of descriptors under a low limit | **No fix** beyond the check at its start. A limit that is lowered later stops the server, which costs what a crash does |
| Records of decided transactions can reach 64 million at 2,000 shards | **Open,** and only arithmetic. That is 32,000 in a shard, and does not grow with time |
| `splice` could panic on fetched entries that a receipt has overtaken | **Refuted.** Its callers fetch only above what is final. That moves only by the same fetcher, or once the member has its base, and a new epoch cancels both |
| Texts steer which complaints count as slowness | **Refuted** as a bug. They are named constants, and each has one use |
| A full queue of a witness drops work uncounted | **No harm shown.** A client sends again what it keeps, and a firm can fill only its own lanes |
| Catching up takes half of a busy server, and should yield | **Tried, and not kept:** see settling.md |

## The peak's time-outs (K21)

We ran the peak four times for 60 s on 32 cores, and counted in each second at every server.

| Gets | Withheld, of about 2,300 core-seconds | Failed | What happened |
|---|--:|--:|---|
| Direct | 423 | 20% | From second 17 the servers got 10 to 13 cores, and not 16. Ordered reads rose from 1,000 a second to 25,000, and stayed there, with the failures, when the cores came back |
| Direct | 123 | 0 | From second 48 ordered reads rose to 29,000 a second, and the p99 to 1.2 s |
| Dated | 1 | 0 | From second 24, and worst from 48, the longest syncs took up to 355 ms, against 20 to 50. The p99 rose to 0.9 s and fell with them |
| Dated | 2 | 0 | The same from second 36, with up to 340 ms and 0.4 s |

So it has two parts. The 24 servers' one device stalls after half a minute, [as their indexes compact](the-peaks-device.md), or the host withholds time. Late direct reads then became ordered ones, which cost more, and that outlasted the stall.
A dated get is ordered from the start, so it has no dearer path to fall into. A load of undated gets near the peak may still do so.

## 7,500 seats on each server

Eight servers had 20,000 shards on 12 cores, at 2,000 calls a second. One was killed, and started again after 27 s.

In one run calls were normal 6 s after the kill. They failed again as shards went home, and 4,000 were away after 45 s.
In the other the union never settled: 16,600 shards were away at the end, and two thirds of the calls failed. Servers complained 52,000 times of lag, and 59,000 times of missing vouches or consents.

So with thousands of seats, replacing one server for slowness makes the next one slow. A budget for such moves is what is left to try.
