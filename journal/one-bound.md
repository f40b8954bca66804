# One bound on a client's calls

> **Partly superseded** by [whose-lateness.md](whose-lateness.md): quick answers weigh more, and some of what is left here is mended.

A gateway of a large union collapsed when [its link](bugs/bug-narrow-gateway-collapses.md) or [its processor](bugs/bug-starved-gateway-collapses.md) was full. At three times its capacity it served 1 to 9% of it, and did not recover.
With 4 shards the same gateway did not collapse. [The window](one-window.md) of each trio of servers keeps a few places however late the answers are, and nothing bounded their sum.

Lateness added work, but was not the first cause. With late gets, probes and resends turned off, the gateway still collapsed.

## The rule

`window.Bound` has no more calls in flight than are answered in half a second, or in half of their time-outs.

- **Calls wait at the entrance,** before any work is spent on them. That already had a door, at which a gateway refuses calls undecoded. It now takes only what the bound has room for, so what it counts as served is what is answered.
- **It follows the median answer.** Each answer says how many calls would have fitted, given how many were in flight with it. So a slow or stopped shard narrows nothing while most answers are quick.
- **It is wide open while answers are quick,** by 4,096 calls, so it costs a burst nothing. After it has closed, it only doubles for two seconds.
- **A delay that is no queue raises the target,** up to 2 s. It shows by being the same among far more or fewer calls, or among 64.
- **A silence opens it.** That is an outage. Answers to calls that have expired count, so a long queue is no silence.

Two changes go with it, so that a late reply costs no more than a prompt one.

- A direct read waits up to 3 s while two members of three are late. One firm cannot raise that.
- A client sweeps small frames of every kind. Each reply to a doubt or a hand-in used to take its connection out of the sweep, and the replies behind it were checked singly.

## The cases

All are real processes, with one gateway and a load on a fixed schedule by etcd's API. Calls have 5 s, and 21% are puts of 1 KiB. Slashes part the runs.

| Case | Union | Trouble |
|---|---|---|
| Narrow | 12 servers, 400 shards | One link of 2 MB/s to all servers, which carries about 1,050 calls a second |
| Starved | 24 servers, 800 shards | The gateway has about a sixteenth of a core |
| Full servers | 12 servers, 400 shards | All servers share one core, and all calls are puts |
| Far | 8 servers, 64 shards | Round trips of 50 ms, at 3,000 calls a second. Then a burst of 10,000 |
| Death | 16 servers, 200 shards | A firm is killed at 2,000 calls a second. Then another freezes |

## Results

The first two rows are the bugs' scripts, whose figures for ead48d02 are their finder's. The rest ran in turns. All but the peak had four cores of a crowded host, and servers of ead48d02 unless they are scripts.

| | ead48d02 | With the bound |
|---|---|---|
| Narrow: served at 3 times, of its capacity | 2 to 5% | 104%, with refusals within 10 ms |
| Starved: the same | 1 to 9% | 89/75/82%, with 99% of the refusals within .29/.77/.36 s |
| Both: failed 10 s after the overload | 11 to 100% | 0 |
| Full servers: served of 4,500 | 2270/3255 | 3784/3898 |
| Failed back at 1,050, % | 21/0.8 | 4/5 |
| Far: p99, ms | 107 | 108 |
| The burst: p99, ms; none failed | 276 | 250 |
| Death: p99, ms; none failed | 100/64/65/111 | 193/94/86/94 |
| Then another freezes: p99, ms; none failed | 757/765/759/847 | **776/878/888/892** |
| The peak, for 12 s on 32 cores: worse p99, ms; none failed | 196/49/45 | 54/49/49 |
| Then offered 570,000: thousands served a second | 259/293/282 | 279/307/305 |
| Then 127,000: worse p99, ms; none failed | 184/41/49 | **211/88/43** |

The two rows in bold may be costs, and were not traced. The new build also had other mends of the same day.
The first version, against its own parent, gave 54/45/49 ms against 169/54/46 at the peak, and 52/280/106 against 53/171/38 after the overload.
It served 1714/1639 against 1751/1452 with full servers that were offered 9,000, where neither recovered within 8 s.

Starved gateways vary most. Shorter runs with a higher measured capacity served 47% of it, and one that was offered 9,600 calls a second for 38 s still failed all of them 4 s afterwards. That was before refusals and late replies were made cheaper, as was one run of the script at 52%. The 47% was after.

## What failed

### One bound in place of the older controllers

[This trial](one-bound-alone.patch) applies to ead48d02. It had as many calls under way as were answered in the last 250 ms, and 64 besides, with the same rule for each shard's share. A place lapsed after twice that time, and one queue refused at its door once it had grown for 1.5 s. It ran mostly on two cores.

| | ead48d02 | Trial | Trial at 500 ms |
|---|---|---|---|
| Narrow: served at 1.5 times | 712/696/740 | 1046/1076/1065 | 1062/1062/1078 |
| At 3 times | 34/19/49 | 1076/1051/1059 | 1076/1067/1062 |
| Failed back at 0.7 times, % | 11/11/14 | 0/0/0 | 0/0/0 |
| Starved: served of 4,200 | 59/47/0 | 1298/962/784 | 1006/487/1149 |
| Failed back at 980, % | 90/87/100 | 0/0/0 | 0/15/0 |
| Full servers: served of 9,000 | 3788/4323/5043 | **1910/3611/1706** | 5373/4601/2112 |
| Far: p99, ms | 130/135/136 | 142/133/133 | 129/126/130 |
| The burst: p99, s | .60/.69/.54 | **1.0/1.0/.92** | 1.1/.89/1.1 |
| Failed, % | 0/0/0 | **1.3/.8/0** | .3/.1/.5 |
| Death: p99, s | 1.0/.56/.62 | 1.1/.67/.65 | .71/.68/1.1 |

It ended the collapse, but lost with full servers and after a burst. Twelve tests of the session broke: shares opened slowly, slowness looked like overload, lapses let too much out, and one large value took all places.
[Probing for the unloaded delay](one-bound-probing.patch) doubled the median behind the link. Patience with slow spells mended one of their two tests.

Two smaller trials ran only in a unit test, with one queue of 1,000 calls a second before 240 servers. A plain window over all shards served 94%, but refused late. A hard cap at admission served all, and broke twenty tests.

### Steps towards today's bound

Each is one run, unless it shows more.

| Try | What happened |
|---|---|
| The bound alone, at 500 ms | Narrow served 676/807 at 3 times, and 61/20% still failed afterwards. Gets that took a second were made again in order, and their members avoided. Direct reads fell from 830 a second to 50 |
| The bound alone, at 250 ms | Narrow served 1,073. Not kept: that is the windows' own target, so one busy shard would close the bound for all |
| At 500 ms, with patient direct reads | Narrow served 1,061, and recovered |
| A longer target while servers give no credit | Not built. Full servers gave credit with most of their answers, so it does not tell them from a full link |
| 64 places added to what fits | Not kept, by arithmetic. If every answer takes 0.8 s, it settles at 170 calls, whatever the load |
| Comparing delays only after the bound had narrowed | In the unit tests' model, a jump of all delays to 1 s refused 7,000 calls of 20,000. Comparing periods of 250 ms, either way, refuses none |
| One target, whatever the time-outs | **The first version to be merged.** With time-outs of 0.6 or 1.2 s, narrow served nothing, and did not recover. The queue outgrew them before the bound had narrowed, and then no answer came in time to teach it |
| Half of the time-out | Served 758 at 0.6 s, but 58 at 1.2 s |
| That, and answers to expired calls | Served 703 and 577, and recovered. Each time that the link drained, the bound opened wide, and the flood filled it again |
| That, and only doubling after it has closed | Served 1,006 and 1,058 |
| Quick means within half of the target | Over round trips of 400 ms, a step from 50 to 1,000 puts a second had 1,777 refused. The bound stayed just above the load. An answer is now also quick if it is in time, and within three times the least |
| Quick means in time | In the model the bound opened again in mid-flood, and calls timed out |
| Sweeping only routine frames, as before | Starved served 1,182/1,168 against 1,311/1,447, with 55% of its frames read singly against 20%. The guess had been that sweeps overran their 4 ms. That caused a tenth as many hand-backs |

## The older controllers

[Switches](one-bound-switches.patch) took them out one at a time, with the bound in place. Each row is one run on a crowded host. None was removed.

| Without | Case | With | Without | Verdict |
|---|---|---|---|---|
| The steady delay, and so credit | Round trips of 400 ms, 1,000 puts a second | 1,000 served | 584 | Needed |
| The trios' windows | A narrow link to one busy shard's three servers | 674 writes in doubt | 1,774 | Needed. The bound rightly stays open for one shard |
| The entrance's refusal of calls that are short of time | Narrow, with time-outs of 0.6 s | 1,043 served, 18 in doubt | 969, and 79 | It helps a little |
| The overdraft | Starved, with uneven keys, below capacity | p99 167 ms | 272 ms, and none failed | Not shown to be needed |
| Shedding; newest first; the backlog of the whole | The busy shard's link | 28 served of 348 | 20; 36; 56 | No verdict, as that case collapses either way |

The last four are still guarded by unit tests, and no case on real processes was found that decides them.

## What is left

- **A starved gateway does not serve 90% of its capacity.** Reading and refusing a call by etcd's API costs about a quarter of serving it, so at three times the capacity that takes half of the processor. If the door alone needs all of it, calls queue unseen in the sockets, and refusals take seconds.
- **A narrow link to only some servers still stops the shards that have no member outside it,** as at ead48d02: 14 calls a second were served of 348 then, and 28 now. Most answers are quick, so the bound stays open. The likely cause is that other shards' calls take detours, whose copies fill that link while their answers come another way. [Halving a window at each answer to an expired call](one-bound-halving.patch) served none.
- A call's size is not counted. The windows do that.
- Each tick still scans all open direct reads. The bound keeps those few.
