# Lateness counts only against the calls that have it

> **Current.**

[The bound on all calls](one-bound.md) left two bugs. [Late shards held up quick ones](bugs/bug-late-shards-hold-up-quick-ones.md), and [a narrow link to three servers stopped their shards](bugs/bug-narrow-link-stops-some-shards.md).
Both came from judging a delay at the wrong level. The bound took some servers' delay for everyone's. The overdraft took one shard's queue for a delay that all share. And each shard found out by itself, again and again, that a server's link was slow.

## The rule

Before a client acts on a delay, it compares that with its other answers.

| If it is late | The client |
|---|---|
| At every server | Narrows the bound. One quick answer outweighs eight late ones, since a shared queue lets none be quick. The target may rise to 5 s, or half of the time-out |
| At one shard, against the others | Holds that shard to its window, with no overdraft. Any overdraft at most doubles a window |
| By one link, against the way through a follower | [Bypasses](../internal/session/routes.go) that leader in all its shards, and sends it four copies a second. That replaces each shard's own route |

Two changes make refusals prompt ([H3242](bugs/bug-h3242-late-refusals.md)). The entrance counts what is answered, and not what it has taken. And a call that was admitted is no longer shed after 1.5 s.

## The cases

All are real processes on four cores, with one gateway and a load on a fixed schedule by etcd's API. The host was very crowded: the same servers' capacity varied from 1,300 to 3,600 calls a second within minutes. So only large differences count. Slashes part the runs.

| Case | Union | Trouble |
|---|---|---|
| Late | 8 servers, 64 shards | Round trips of 2.2 s to six servers, at 1,000 calls a second |
| Partial | 16 servers, 64 shards | One link of 350 kB/s to three servers, at 1,500 puts a second. Their shards get 179, about all that it carries |
| Narrow, starved, far, death | [As before](one-bound.md#the-cases) | |
| Full servers | 8 servers, 64 shards | All share one core |
| Slow | 8 servers, 64 shards | One is stopped for 150 ms of each 170, at 2,000 calls a second |

| | ead48d02 | The bound alone | Now |
|---|---|---|---|
| Late: p99 of shards with a near leader, in the first 6 s, ms | 218 | **2,349** | 165/201/98/101/123 |
| Median of shards with only a near follower, ms | 2,226 | 440 | 48/24/25/25/34 |
| Partial: served of 179 a second | 19 | | 53/42/30 |
| Their writes left in doubt | 181 | | 12/0/1 |
| Narrow, offered three times its capacity: refusals' p99 in seconds 2 to 4, ms | | **3,537** | 17/14 |
| Served later, of 1,050 | | 1,075 | 1,069/1,072 |
| Starved: served at three times, of its capacity | 1 to 9% | 120/59% | **39**/120/125/123/112% |
| Its refusals' p99, s | | .26/.79 | **.75/.40/.29/.47/.28** |

The starved run of 39% was being profiled, and the host slowed during it: afterwards the gateway could not serve 70% either. The figures above 100% show that the 512 callers who measure the capacity understate it.
Its refusals miss the aim of 100 ms. With a sixteenth of a core, even a calm call takes 100 to 300 ms.

One further run of "late" failed a third of all calls, near and far. It did not repeat in four runs. The cause was not found, and the host's own stalls were not yet recorded then.

A sixth starved run is left out, as the host stalled while its capacity was measured.
With uneven keys behind the narrow link, over 1% of the failures in seconds 2 to 4 still came at the time-out, as with the bound alone. Later they came within 8 ms.

## What it costs

These ran in turns. The last column also has [dated gets](dated-gets.md), so each get there costs what a put does.

| | ead48d02 | This change | With dated gets too |
|---|---|---|---|
| Calm at 50 ms: median, ms | 92/75/67 | 86 | **136/136** |
| Its p99, ms | 247/742/267 | 207 | 196/282 |
| The burst: p99, s | .81/1.5/.41 | .68 | .76/.56 |
| Calm at 2 ms: median and p99, ms | 27, 468 | | **36**, 108 |
| Death: p99, s | .53/2.6/2.5/4.6/1.7 | 2.2/1.6/2.3/2.2 | 2.1/1.8/2.3 |
| Slow: p99, s | 1.0/.48 | 1.2 | .31 |
| Full servers, all puts: served at three times | 1,789/2,930/3,279 | 1,596/2,228/2,459/2,693/4,467 | |
| The same, with 79% gets | 8,441 | | **6,289/6,459** |

The aim was no more than a tenth worse. The runs spread too widely to show that. The figures in bold miss it, most likely for the dated gets.
In three of five runs of this change on full servers, 6 to 71% of the calls failed 4 to 6 s after the overload. That was so in none of ead48d02's three, and in neither run with dated gets. The load was then 70% of a capacity that kept changing. Whether the host or the change caused it is not known.

## What failed

| Try | What happened |
|---|---|
| The bypass alone | The simulator's test passed. With 3,000 puts and 700 kB/s on real processes, the shards served 11 of 341 against 6. Counters showed 250 to 425 calls in flight beyond a window of about 45: the overdraft, which the other shards had earned |
| A higher target alone | The unit test passed. Near shards still waited 2.3 s while the bound closed and opened again |
| No overdraft | Served 50 of 341, with none in doubt. But the others lost 9%, as no shard was quiet enough for a probe, and so nothing was bypassed. A shard that is later than the rest now has its leader run a race |
| An overdraft for shards that are not late, with no cap | After one quick answer to a probe, 256 waiting calls left at once |
| Four such races a second for each server | The simulator's full servers answered 7,425 where 7,560 are demanded. There is now one in 2 s |
| Rounds of 48 or 96 ms while calls wait at the entrance | A starved gateway spent 69 and 87 µs on a served call, against 66. No gain |
| A door that goes by the last second's service, or that admits three quarters as much | In the simulator 99% of a mild overload's refusals came at once. But up to 4% of calls were refused after an outage, and after a pause. Trusting an untried rate for half as long broke that too, and gained nothing |

## The older controllers

Switches like [the earlier ones](one-bound-switches.patch) took them out one at a time. One was removed, and each shard's own route was replaced.

| Without | On real processes | Unit tests that fail | Verdict |
|---|---|---|---|
| Shedding after 1.5 s in an overload | Full servers: after the first 2 s, the refusals' p99 is 7 to 170 ms, and 5 to 3,400 at ead48d02 | None, and two marked ones pass | **Removed** |
| The backlog of the whole | Full servers: the refusals' p99 stays at 2.8 s, against 21 ms | 2 | Needed |
| The entrance's refusal of calls that are short of time | Narrow, with time-outs of 0.6 s: 882 served and 112 in doubt, against 1,004 and 13 | None | Needed |
| The overdraft | While every answer took 300 ms, a busy shard sent 158 to 194 of 350 puts a second, against 286 to 339. On full servers the p99 was 2.2/0.9 s against 1.4/1.1 | 1 | Needed, by one run |
| Shedding of calls that can no longer be answered | Partial, first 6 s: 138 writes in doubt, against 39/67 | 1 | Needed, by one run |
| Newest first | Partial: 40 served and 49 in doubt, against 30 and 67 | 1 | No real case needs it. Kept, as without it the test leaves far more writes in doubt |
| The exception for a client with few calls; narrow windows in a new epoch; the excuse for a pause | Not run | 1 each | Kept for their tests |
| The pause after a Busy; hot keys | Not run | None in the session | Undecided |

## Verdicts on suspicions

| Suspicion | Verdict |
|---|---|
| A large union's gateway that is short of processor time fails most calls, and does not recover | Mended, as measured with 24 servers. The run of 240 was not repeated here |
| The p99 doubles as doubted answers pile up | [The pile is mended](checks-under-load.md), and dated gets leave no doubts. The large run was not repeated here |
| Refusals take seconds as an overload begins (H3242) | Lessened. A marked test shows the rest |
| A flood of gets costs a sixth (H3369) | Only undated gets pay for checks now. For those it is open, and was not tried |
| Watchers fall seconds behind at 40,000 writes a second | Open, and not tried: it needs 32 cores |
| One transaction's gets on many shards take 128 MiB before the gateway counts them | Open, and not tried. It has no test |
| Each tick scans all open direct reads, and 131,072 doubts may be open | The bound keeps the reads few, and late questions stop direct reads. From reading |
| A window's quickest answer never ages | Refuted. It only raises the target, and the steady delay takes over when the way gets longer: far shards served all calls after a jump to 2.2 s |
| Ending leases can start 7,680 gets at once | They pass the entrance like any other, and a refused ending is tried again. From reading |
| A stream of renewals has 1,024 workers, and all leases are scanned under one lock | Not measured |
| A failure to end a lease is logged only at debug level | True, and open |
| Texts steer logic in the gateway | True in five places, which compare a reason with a constant. No wrong result was found |
| The fast lane panics if a handler writes twice | True by design. No such handler is known |
