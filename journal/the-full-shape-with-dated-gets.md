# The full shape with dated gets

> **Current.**

## The questions that one machine has left

These were written before the machines were borrowed. [The last runs](where-the-time-goes.md) had direct reads, which ask three servers each. A [dated get](dated-gets.md) asks one, so the packets and the waits are no longer those that the rounds were tuned for.

1. **Where does a call's time go now** on 240 servers, beside ead48d02 and the bare probe?
2. **Which lengths and timetable of rounds suit a network** whose delay is longer than a step?
3. **What does the last build give,** in turns with ead48d02, for ten minutes, through a firm's death and return, and with eight gateways?

The smallest cluster that answers them is the shape itself: 120 machines of two cores for the servers, eight for the councillors, and 32 of three for the gateways and their load. What fills those machines is the packets between all pairs, which a smaller one lacks.

The machines are virtual, and their network is a tunnel that runs on their own processors. Hosts withheld about 5% of the time, and over 20% of the fullest tenth's.
All calls went through the gateways by etcd's API, in the peak's mix, at 190,000 a second. No answer was wrong in any run.
**The limit is the bare probe,** which ran beside the union at 4,800 calls a second. Its get asks three servers at once, and its write makes the four hops and the sync of an ordered call. So a dated get's own limit is the probe's write.

## The table before

This is de848ec4 with default settings and timers, over 11 s. The last three columns are each machine's own median, at the median machine, the ninth decile and the last.

| Phase, ms | Typical call | Slowest 1% | Half of the machines | 90% | The last |
|---|--:|--:|--:|--:|--:|
| **A get** (limit 5.4, and 30) | **63** | **211** | 63 | 70 | 84 |
| **A write** (limit 12, and 57) | **63** | **199** | 59 | 70 | 84 |
| From sending it to its receipt | 47 | 177 | 47 | 56 | 70 |
| At the leader, from its entry to three vouches | 21 | 118 | 21 | 30 | 42 |
| A sync | 1.3 | 15 | 1.5 | 3.6 | 15 |
| Waiting for the union's time to pass the revision | 0 | 0 | 0 | 0 | 0 |

| Share of the processors' time | Computing | Sending: the kernel and the tunnel | Waiting for the disk | Idle | Withheld | The probe |
|---|--:|--:|--:|--:|--:|--:|
| The 90% of the servers' machines that are least full | 25% | 31% | 5% | 33% | 4% | 2% |
| The other tenth | 30% | 29% | 3% | 15% | 21% | 3% |
| The 90% of the gateways' machines | 26%, and 15% for the load | 21% | 0 | 31% | 5% | 3% |
| The other tenth | 30%, and 17% | 23% | 0 | 17% | 10% | 4% |

On the same machines ead48d02 had a median get of 53 ms and a median write of 67, in one run of 40 s. One of its gateways failed 123,174 calls, and none of de848ec4's failed any.

- **Gateways chose rounds of 24 ms,** which cost a call 16 ms before it left. They saved only 15% of a gateway's packets, since it has 25 calls a second for each leader.
- **Nearly all of a server's cost is fixed.** The servers took 62 cores, and 56 at half the load. They sent 480,000 packets a second, and 410,000 at half the load. The tunnel takes about 145 µs for each.
- **Threads waited for a processor as long as they ran.** So a server's part of a call took 1.5 to 5 ms at the median for a few hundred microseconds of work.
- The last ones were last because their hosts withheld time. About 15 shards changed epoch each second to leave those machines, and a twelfth were away from home.

## Lengths and timetables, before any other change

Each setting held for 11 to 14 s in one run. *Even* means one step in each round, which does everything.

| Servers' rounds | Gateways' | Median get, ms | Its p99 | Servers' cores | Their packets a second | Gateways' cores |
|---|---|--:|--:|--:|--:|--:|
| As they chose: 12 or 24 ms; three times | 24 ms | 63; 63; 56 | 223; 211; 158 | 66; 62; 59 | 480,000 | 25 |
| 12 ms, even | 3 ms, even | 53 | 158 | 52 | 460,000 | 30 |
| 12 ms, by the timetable | 6 ms, even | 44 | 188 | 68 | 560,000 | 28 |
| 8 ms, even | 6 ms, even | 47 | 199 | 59 | 550,000 | 27 |
| 6 ms, even; and with each at its own phase | 3 ms, even | 44; 44 | 223; 177 | 66; 65 | 580,000 | 31 |
| 6 ms, by the timetable | 3 ms, even | 53 | 211 | 80 | 640,000 | 30 |
| 4 ms, even | 2 ms, even | 50 | 188 | 74 | 620,000 | 32 |
| None | 3 ms, even | 70 | 265 | 86 | 670,000 | 30 |

So no length gets under 44 ms, as shorter rounds fill the machines. Holding each server to one processor took the leader's part from 20 ms to 16.5, and its p99 from 125 to 84. In that run three gateways began late, so the load was a tenth short.

## The same with cheaper sweeps

Other machines ran this at 592cafa0, after [sweeps had become cheap](thin-rounds.md), for 7 s each in one run. Hosts withheld 6 to 10%. [The patch](the-full-shape-with-dated-gets.patch) has the timers and every switch.

| Servers' rounds | Gateways' | Median get, ms | Servers' cores | Their packets a second |
|---|---|--:|--:|--:|
| As they chose: 12 or 24 ms; three times | 12 or 24 ms | 63; 59; 56 | 56; 53; 53 | 470,000 |
| 6 ms, even; twice | 3 ms, even | 39; 37 | 57; 56 | 580,000 |
| 6 ms, with a step for calls and one for entries | 3 ms, even | 35 | 63 | 570,000 |
| 12 ms, with three steps | 3 ms, even | 37 | 62 | 610,000 |
| Even, and as long as in a small union: mostly 6 ms | The same, up to 6 ms | 42 | 57 | 580,000 |
| Even, and twice as long: mostly 12 ms | Mostly 3 ms | 50 | 47 | 480,000 |
| 6 ms, even, and **entries wait for the sync** to share a packet with the vouches; twice | 3 ms, even | 37; 39 | 55; 56 | 490,000 |
| 6 ms, even, and **each leader is the middle one** of its three; twice | 3 ms, even | 39; 35 | 57; 53 | 460,000 |
| Both of those | 3 ms, even | 33 | 51 | 420,000 |
| 3 ms, even, with leaders in the middle | 3 ms, even | 30 | 61 | 570,000 |

**What was chosen.** Rounds are now as long as in a small union, so the factor for thin frames and the rounds of 24 ms are gone. From 96 servers on, a server has one step in each round. A client has two, and sends at both unless its rounds are the longest.
By itself that took the median from 56 to 63 ms down to 42 to 44, for a tenth more packets and 6% more of the servers' time. Undated gets then take 35 ms.

Two paths were not taken:

- **Entries that wait for the leader's sync** save 15% of the servers' packets, and no waiting. On the thin load they added 1.6 ms. On a slow disk they would put two syncs in a row.
- **[Leaders in the middle](leaders-in-the-middle.patch)** have two busy peers, and not four. That saves a fifth of the packets and about 3 ms. But placement is part of the charter's format, so every union that exists would have to keep the old one. A failed leader would also have two heirs, and not four.

A packet that is saved gives back only about 55 µs of the tunnel's 145, so we expect little from saving more.

## Should slow servers keep their seats?

With no fault, a fifth of the shards were away from home, where the aim is 2%. We guessed that the moves themselves made the tail. **They do not:** they about halve it. Each setting held for 40 s, in this order, and the figures are of each half.

| Grounds for losing a seat | Shards at home | Writes' p99 in the median second, ms | The probe's | Changes of epoch a second |
|---|--:|--:|--:|--:|
| Neither stalls nor lag | 2,000; 1,889 | 279; 279 | 61; 66 | 0 |
| Stalls only | 1,653; 1,540 | 115; 139 | 39; 43 | 5; 15 |
| Both, as by default | 1,580; 1,647 | 164; 156 | 53; 45 | 29; 17 |
| Lag only | 1,819; 1,850 | 172; 221 | 49; 47 | 19; 16 |
| Neither | 1,920; 2,000 | 229; 246 | 59; 53 | 4; 4 |

So on these hosts 98% at home and a short tail exclude each other, and the policy stays.

## On one machine, no timetable is better

The same switches ran on 32 cores, for 2 or 3 s each, twice. The first run of the peak was on a crowded host, and is left out. Later settings of the other met [the device's stall](what-storage-costs.md), so they say nothing.

| Load | Setting | Median get, ms | Its p99 |
|---|---|--:|--:|
| Thin | As chosen: rounds of 6 ms | 13.1; 12.3 | 22; 21 |
| | 2, 3 or 4 ms, even | 11.6 to 13.9 | 19 to 26 |
| | 6 ms, with four or six steps | 13.1 to 14.7 | 21 to 28 |
| The peak | As chosen: 12 ms | 42 | 84 |
| | 12 ms, with four steps; with six | 39; 44 | 105; 105 |
| Gateways, 130,000 a second | As chosen | 30; 23 | 59; 50 |
| | 6 ms, by the timetable | 23; 23 | 56; 47 |
| | 3 ms, even | 26; 25 | 59; 53 |
| | 6 ms, even | 42; 39 | 74; 66 |

On the thin load a follower needs 3 ms from reading an entry to its vouch with any setting, and only 0.6 of those before it asks the shared device for a sync. So small unions keep their timetables.

Two runs at the full shape were void. New processes had met those of the run before, which had the same charter, and rightly refused shards that had gone back.
