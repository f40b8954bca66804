# Where the time goes at the full shape

> **Partly superseded** by [the-full-shape-with-dated-gets.md](the-full-shape-with-dated-gets.md): gets are now dated, and a large union has shorter rounds.

## The questions that one machine has left

These were written before the machines were borrowed. One machine has one clock, no network, and a tenth of the servers.

1. **What do 240 servers on separate machines give callers under rules 5, beside 63a61d31 and beside a bare probe** that makes the same hops and syncs?
2. **How much of a call's wait is ours?** [Rounds](rounds.md) were tuned where all processes share a clock, and no frame is late. Here neither holds.
3. **Which machines make the slowest calls, and why?**
4. **What does a firm's death and return cost there?**

The smallest cluster that answers them is the shape itself: 120 machines of two cores for the servers, and 32 of three for the gateways and their load.

The first runs left two more, for the same machines and eight of two cores for the councillors.

5. **Which of these shortens the tail:** longer rounds at servers, no rest between the council's blocks, or a slow server staying out for longer?
6. **What does the last build give for five minutes,** and through a firm's death and return?

The last build left two, since the union's time and the disk's format are both new.

7. **Does a power cut lose a write, or a wrong clock give a wrong answer?** Eight machines of one core, and one for the check, are enough.
8. **Do 1,000 servers and 10,000 shards lose 300, prove a fork meanwhile, and settle?** Idle, they nearly fill one machine, so that takes 100 of two cores, and eight for the councillors.

Those machines were full before any fault, so that run left the question open. Since then common stalls move no seats, and late checks and challenges no longer multiply.

9. **Do they settle on machines with room to work?** Within 30 s of the return, every shard should serve and every honest server be trusted. A hundred servers fill six cores of one machine, so that cannot tell.
   Ten servers filled two cores, so the smallest cluster is 100 machines of four, eight more for the councillors, and four for the load. [The answer](settling.md#a-thousand-servers).

## The machines, and the limit

They are virtual, and their network is a tunnel that costs each machine more than its servers do. Hosts withheld 3 to 5% of the median machine's time, 15 to 20% at the ninth decile, and up to 70%. So no p99 here is what calm machines would give.
Two sets of machines were used, and the second was noisier. All calls went through 32 gateways by etcd's API, in the peak's mix, and no answer was wrong in any run.

**The limit is measured, by `ledgerwatch-lab probe`.** That makes the same hops and syncs with no TLS, signature or check, and lacks the hop from the caller to its gateway.

| The probe; at the median gateway | Gets: median, p99, ms | Writes: median, p99, ms |
|---|---|---|
| At 190,000 a second by itself, first machines, twice | 6.3, 33; 6.7, 55 | 12.5, 72; 12.9, 124 |
| The same on the second machines | 12.6, 180 | 25, 343 |
| At 4,800 a second beside the union, second machines | 10, 68 | 17, 145 |

**So these machines cannot give a p99 of 50 ms to any store.** By itself the probe took 47 to 49 cores at the servers, and the tunnel about 100 more.
By arithmetic, a network with 0.5 ms between machines and a sync of 1 ms would allow a get in 0.5 ms and a write in 2.

## The table

This is the second minute of five at 190,000 calls a second, with all four changes below and [timers](where-the-time-goes.patch). A gateway's figures begin when its client is handed the call.
The last three columns are each machine's own median, at the median machine, the ninth decile and the last.

| Phase, ms | Typical call | Slowest 1% | Half of the machines | 90% | The last |
|---|--:|--:|--:|--:|--:|
| **A get** (limit 10, and 68) | **77** | **974** | 77 | 97 | 773 |
| From sending it to the first answer | 34 | 153 | 34 | 48 | 344 |
| To the second | 43 | 172 | 43 | 61 | 434 |
| To the third | 54 | 243 | 54 | 77 | 434 |
| One that takes the ordered path, as 14% do | 86 | 689 | 86 | 122 | 307 |
| **A write** (limit 17, and 145) | **97** | **689** | 97 | 108 | 773 |
| From sending it to its receipt | 77 | 387 | 77 | 97 | 307 |
| At the leader, from its entry to three vouches | 27 | 217 | 24 | 48 | 86 |
| A sync | 2.0 | 24 | 2.0 | 4.2 | 48 |
| Between two of a server's looks at its connections | 9.5 | 27 | 9.5 | 11 | 15 |
| Between two of a gateway's | 11 | 43 | 11 | 12 | 21 |

A call waits about 20 ms for its gateway's round before it is sent. That is the difference between the totals and the flights.

| Share of the processors' time | Computing | Sending: the kernel and the tunnel | Waiting for the disk | Idle | Withheld | The probe |
|---|--:|--:|--:|--:|--:|--:|
| The 90% of the servers' machines that are least full | 25% | 34% | 3% | 30% | 6% | 2% |
| The other tenth | 32% | 27% | 2% | 11% | 26% | 2% |
| The 90% of the gateways' machines | 25%, and 14% for the load | 30% | 0 | 19% | 7% | 3% |
| The other tenth | 26%, and 16% | 23% | 0 | 10% | 21% | 3% |

*Computing* includes the process's own system calls, which were a quarter of one server's profile.

**The typical call mostly waits for rounds.** Of a get's 77 ms, about 20 pass before it is sent, and 10 on the network. The other 45 are waits for a server's next look and the gateway's, and for the bursts of work that follow each.
Shorter rounds did not help, since they cost more packets and these machines had no room for those. See below.

**The last ones were last because their machines were slower,** and then because of what the union did about that.

- The four servers' machines that looked least often had 40 to 67% withheld. They had lost the lead of all their shards.
- About 15 shards changed epoch each second, with no fault. A change stops its shard for 0.37 s at the median and 2 s at the 99th percentile: 0.07 s to close, 0.14 s in the council, and 0.12 s to begin again. That alone reaches about 0.4% of the calls.
- One gateway's host withheld half of its time. That gateway failed 87% of its calls, and makes most of the slowest 1% above. At the median gateway the writes' p99 was 344 ms, or 2.4 times the probe's.

## What broke, and what each change gained

The first run was far worse than 63a61d31's on the same machines. Figures are the writes' p99 in the median gateway's median second, from phases of 20 to 30 s. Each is one run unless it says otherwise, and the machines' noise is of the same order as the smaller gains.

| Councillors on eight of the servers' machines | p99, ms | Shards away from home | Failed |
|---|--:|--:|--:|
| 63a61d31, for 84 s | 385, rising to 983 | 70 to 200 | 0.008% |
| Rules 5 at first, for 168 s with several lengths of rounds | 3,600 to 8,900 | 330 to 480 | 0.6% |
| The same, with no server replaced for its stalls | 900 to 1,180 | 30 to 40 | 0.03% |

A councillor exchanges about 15,000 segments a second with 272 peers, which filled a machine of two cores. Its servers then stalled, and changes of epoch took a second or two. **So a councillor of a large union needs a machine of its own.** All later runs have that.
With that, replacing servers for their stalls helped at first: 213 ms, against 279 to 1,114 without. But it then fed itself, to 2,000 ms and 70 changes a second.

| Change | What it gained by itself |
|---|---|
| **No get behind an insert.** etcd's create-if-absent was sent as a write and an ordered get, in case it conflicted | Ordered gets fell from 28,000 a second to 8,000 |
| **Longer rounds at servers where frames are thin.** A server's own waits do not show what its packets cost | Servers took 54 cores against 70, and the p99 was 328 against 2,097. With a fixed 24 ms against 12 or 6 on the first machines: 426 against 786, and 221 against 410. The median is 5 to 8 ms longer |
| **A stall counts only if it is half as long as a change of epoch has lately taken** | Not timed alone. With it and the two above, the p99 was 410 to 655, and changes stayed under 35 a second |
| **A slow server stays out for 32 s at first, and not 4,** among 240 | 262 to 360 against 410 to 655, in consecutive phases |
| **A witness's accounts take turns by time, and not by task.** Doubts waited behind replays, and gateways then gave up direct reads | Not timed in turns. Gets that were diverted for that reason reached 6,700 a second after three minutes, against 38,000 |

| In this order, 80 s each; the median gateway | Gets: median, p99, ms | Writes: median, p99, ms | Servers' cores | Gateways that failed over 1% |
|---|---|---|--:|--:|
| With those changes | 86, 359 | 106, 427 | 61 | 1 |
| 63a61d31 | 87, 444 | 111, 546 | 59 | 2 |
| With those changes | 84, 279 | 103, 311 | 60 | 1 |

**So the full shape now costs what it did at 63a61d31, with a somewhat shorter tail.** In the last run two more gateways began late, and were still loaded when the servers were stopped. Their failures are left out. A third turn of each was not run.

## A firm dies and returns

This was at 127,000 calls a second. The firm's 30 servers and its councillor were killed, and started again after 55 s.

| | Writes' p99, ms | The probe's | Slowest call at the median gateway | Shards at home |
|---|--:|--:|--:|--:|
| Before | 213 | 116 | 4.5 s, perhaps in the second of the kill | 1,660 |
| The first 5 s | 1,638 | 79 | 5.0 s | 1,077 |
| While it was down | 238, 311 | 127, 140 | 1.3 s | 1,050 |
| The first 15 s after its start | 377 | 159 | 1.4 s | 1,626 |
| Afterwards | 172 to 221 | 107 to 192 | 1.4 s | 1,690 |

All its servers were trusted within 13 s. Thirty gateways failed no call. The other two were short of processor time, and one of them failed calls from before the kill.

## Power, clocks and a thousand servers

These ran at 8483ca3d. **Row 50 held,** on eight machines of one core with 64 shards, as did every other row that was judged.
In `power` all eight lost power amid 16,097 calls, a file that had not been synced came back empty on each, and every shard served within 3 s. In `clocks` one clock was an hour ahead and another an hour behind, amid 30,248 calls.

**1,000 servers with 10,000 shards did not settle.** They ran ten to a machine of two cores, at 20,000 calls a second with a time-out of 3 s. The median machine was 90% full before any fault, of which 13% was withheld, and 96% full afterwards. No answer was wrong.

| | Shards that served | At home | Calls that failed |
|---|--:|--:|--:|
| With no fault, after a minute of load | 9,677 | 3,567 | 2% |
| 310 servers, chosen at random, are down for 45 s. About 2,300 shards have then lost two members | 7,850 to 8,090 | 1,150 to 1,370 | 28% |
| 30 s after their return | 8,333 | 2,791 | 46% |
| 90 s after it | 8,868 | 2,409 | 33% |

One server forked during the outage. A gateway had the proof within about 2 s, every server that ran later logged it, and nobody else was exposed. All but 13 servers were trusted 12 s after the return, and about as many were suspected at each later look.

The machines were too small, so this is no verdict on the target. But it shows that **on machines that are all nearly full, replacing servers for their stalls still feeds itself.** 63a61d31's nearest run, on larger machines, had 2% of its shards changing epoch after 30 s.
The run also found [H4200](bugs/bug-h4200-a-false-alarm-after-a-gap.md).

## What failed

- **Shorter rounds, or none.** With 3 or 6 ms everywhere the median write took 97 ms against 68, and with none 172. Servers took 81 to 86 cores against 72, and the machines filled.
- **Gateways that look six times in a round, and not twice.** The third answer came no sooner, and gateways took 8% more.
- **Clocks set to within a millisecond,** from up to 60 ms apart. Nothing changed, since frames take longer than the steps that were meant for them.
- **No rest between the council's blocks.** The p99 was 262 against 328 in one phase. It was left, as the rest protects a small machine. The first trial of it was void: its switch saved up a rest of 27 s.
- **Direct reads whatever the backlog of doubts.** No gain that could be seen.
- We first blamed the count of stalls alone. Turning it off left the few very slow machines in their seats, and the p99 as bad.

## What stands in the way

1. **Packets.** A gateway's frame to a server holds about two calls, so each call costs several packets. Rounds of 24 ms are the cheapest way that this design has to share them, and they make most of the wait. Fewer packets need another route, such as one frame for each machine or for each three servers, which is a new protocol.
2. **A gateway that falls behind does not recover while its load lasts.** One with a third of its time withheld went from all 5,938 calls a second to under 100, and each call took its whole 10 s. 63a61d31 does much the same.
   Our guess is that it has a window for each three servers and none for itself, so that thousands of calls queue in its machine's network. We did not check that.
3. **The tail grows with time.** Over five minutes the p99 went 344, 344, 360, 606 and 786 ms. Meanwhile gateways handed in 4,200 answers a second at first and 9,500 at the end, and the oldest tenth were over a minute old.
   Those that no server concludes on are sent again for as long as ledgers are kept, and each costs its witnesses a look. Most name a point that the witness does not have, or reach one that has no records.
4. **A change of epoch stops its shard for a round of the council.** While some machines are always slow, that keeps the p99 above a third of a second.

The runs in turns with 63a61d31, and that of a firm's death, were made just before [shorter rounds for light loads](the-peaks-device.md) landed.
The patch applies to 4c590cc4, and has the switches of the trials that concern gateways and the council.
