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

## Beside the last release

These ran in turns on a third set of machines, for 60 s each with default settings. Today's build is f9cedf1c. Hosts withheld 5 to 8% of the servers' time, so no p99 here is what calm machines would give. Figures are of the median gateway.

| | Median get, ms | Gets' p99 | Median write | Writes' p99 | The probe's write: median, p99 | Failed | At home at the end | Servers' cores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Today | 40 | 159 | 40 | 159 | 11, 63 | 0 | 1,762 | 57 |
| ead48d02 | 45 | 177 | 59 | 226 | 12, 84 | 0 | 1,634 | 53 |
| Today | 40 | 162 | 40 | 165 | 10, 87 | 1,571, at one gateway | 1,528 | 56 |
| ead48d02 | 41 | 128 | 56 | 157 | 11, 77 | 0 | 1,775 | 52 |
| Today | 31 | 119 | 31 | 122 | 9, 49 | 0 | 1,942 | 56 |
| ead48d02 | 40 | 144 | 56 | 185 | 10, 62 | 0 | 1,801 | 52 |
| Eight gateways, 40 s: today | 47 | 162 | 46 | 165 | 12, 76 | 411,112, at one | 1,700 | 55 |
| Eight gateways: ead48d02 | 40 | 112 | 51 | 131 | 11, 63 | 803,463, at two | 1,900 | 52 |

Of the eight, those that failed had 21 to 47% withheld. An earlier run with eight had a quarter withheld on average, and failed 14%.
So a dated get now takes no longer than a direct one did, and a write a third less. **The aim of twice the probe is missed:** the median is 3.5 to 3.8 times the probe's write, and the p99 1.9 to 2.5 times. Against the probe's get they are about 8 and 5 times.

## The table after

This is f9cedf1c with timers, over 17 s, as [before](#the-table-before).

| Phase, ms | Typical call | Slowest 1% | Half of the machines | 90% | The last |
|---|--:|--:|--:|--:|--:|
| **A get** (limit 4.5, and 34) | **35** | **237** | 35 | 47 | 125 |
| **A write** (limit 9.6, and 67) | **33** | **237** | 35 | 44 | 118 |
| From sending it to its receipt | 30 | 188 | 30 | 37 | 99 |
| A frame's wait for a server's step, three times | 3.0 | 56 | 3.4 | 4.6 | 10 |
| At the leader, from that step to sending the entry | 1.2 | 13 | 1.2 | 2.2 | 6.1 |
| At a follower, from its step to its vouch | 2.8 | 39 | 2.8 | 6.1 | 44 |
| Of that, a sync | 0.9 | 9 | 1.1 | 2.0 | 3.8 |
| At the leader, from its step to the reply | 1.3 | 14 | 1.3 | 2.4 | 5.8 |
| At the leader, from its entry to three vouches | 14 | 84 | 14 | 21 | 33 |
| A wait for the gateway's step, twice | 2.1 | 37 | 2.4 | 3.8 | 9.2 |

| Share of the processors' time | Computing | Sending: the kernel and the tunnel | Waiting for the disk | Idle | Withheld | The probe |
|---|--:|--:|--:|--:|--:|--:|
| The 90% of the servers' machines that are least full | 24% | 32% | 5% | 33% | 4% | 2% |
| The other tenth | 25% | 30% | 5% | 19% | 19% | 2% |
| The 90% of the gateways' machines | 22%, and 14% for the load | 23% | 0 | 35% | 3% | 3% |
| The other tenth | 22%, and 14% | 13% | 0 | 19% | 29% | 3% |

Of a typical call's 34 ms, about 13 are waits for five steps, 9 are the network, and 8 are work and the waits for a processor within it. The rest is the slower of two followers.
The last ones are still those whose hosts withhold time. At the median gateway the p99 was 133 ms.

## Ten minutes, and a firm's death

The firm's 30 servers and its councillor were killed at second 300, and started at 360. Each figure is the writes' p99 in the median gateway's median second, for half a minute.

| | p99, ms | The probe's | Gateways that failed a call |
|---|---|---|---|
| The first five minutes | 229, 246, 229, 127, 115, 172, 147, 180, 295, 197 | 111 at first, then 41 to 61 | At most 3 in a half minute |
| While it was down | 1,016, 360 | 45, 41 | **32,** 6 |
| After its start | 311, 344, 590, 590, 205, 246, 393, 508 | 47 to 78 | **23,** 0, **18,** 2, 1, 1, 5, 0 |

43,464 calls failed, of 114 million, and no answer was wrong. **So the p99 did grow, and the death did fail calls.** The slowest call of a half minute grew from about 1 s to 3 to 5 s before the kill.

A second run, of five minutes on calmer hosts, logged every complaint, epoch and slow call. Its p99 stayed at 106 to 188 ms, the kill failed no call, and the return failed 224.
We read its two longest stalls, of 6.4 and 4.8 s. In both, one server had fallen behind, and both other members complained of it within about a second. **But the next epoch came only 3.5 and 6 s later.**
In the longer one the slow server was a neighbour of a returning one, which then took its seat. Our guess is that the others waited for the newcomer to catch up, and that dated gets have made that longer, with three times as many entries. That was not checked, and nothing was changed.

## What stands in the way

1. **The machines have no room for shorter rounds.** Rounds of 3 ms took the median only to 30 ms, with leaders in the middle, and no rounds took it to 70. The tunnel and the kernel take a third of each machine, and saving packets gives little of that back.
2. **A dated get is an ordered call.** Its limit is the probe's write, which is already twice the probe's get.
3. **A call waits for the slowest of three machines,** and a tenth of them lose a fifth or more of their time. They stall and then have a backlog, which the probe has not.
4. **Replacing a slow member can take seconds,** as above.
