# The intended shape, on separate machines

> **Current.**

## The questions that one machine has left

These were written before any other machine was used. On 32 cores, 24 servers carry 190,000 calls a second and fill the machine ([thin-shards.md](thin-shards.md)).
They can because each batch holds dozens of calls. With 240 servers a batch holds a tenth of that, and costs nearly as much, so that shape does not fit on one machine at its load.

1. **Do 240 servers on 120 cores, 2 ms apart, carry that load through eight gateways with a p99 under 50 ms?** If not, where does the time go?
2. **How long do calls wait when a firm dies at that shape and load,** and how soon are its shards home after its return?
3. **Does a power cut lose an acknowledged write?** A killed process loses nothing that the kernel holds, so one machine cannot say.
4. **Does a wrong clock give a wrong answer, or stop a shard?** One machine has one clock.
5. **Do 1,000 servers and 10,000 shards start, and recover from losing 300?** Idle, they would take 28 of the 32 cores.

The smallest set of machines that answers the first is the one that it names: 24 of five cores for the servers, and eight more, each for a gateway and its load. The others need no more than that.

The first two runs left two more.

6. **Is the miss at that shape ours, or that of these machines' network?** It takes over a core of each machine, and a bare TCP handshake took 11 ms under the load. Twice the machines would tell.
7. **The fifth is still open,** as 1,000 idle servers filled the 120 cores. It needs those 48 machines too.

The first long run left [H1287](bugs/bug-h1286-h1287-no-room-at-the-full-shape.md), which one machine does not show. There a frozen firm holds calls up for 0.8 to 1.4 s, and a server with the intended load is home 8 s after two minutes away.

8. **At that shape, which step of a change of epoch takes the seconds, and what does a returning firm wait for?** A build that logs each step can tell, on the same 24 machines and eight of four cores for Go clients.

Since then H1286 has been [mended on one machine](refusing-at-once.md), and `blackbox -union` has been written but never run on several. Somebody who wrote neither asks:

9. **Does every gateway now keep up with 190,000 calls a second for ten minutes,** and does row 18 hold? That takes the 32 machines of the first question, and one of four cores for the check.
10. **Does a firm's death, or its return after five minutes, fail calls when the machines have room?** The same machines can tell, at 85,000 calls a second.
11. **Does row 50 hold on the last build, with payments, through a power cut and wrong clocks?** Eight machines of one core, and one for the check, are enough.

[The manual](../docs/performance.md#on-separate-machines) has the final figures and the method. Every figure here is of one run, on AMD EPYC virtual machines whose speeds differ, and whose hosts withheld up to a fifth of their time.

## What broke

| Bug | Found by |
|---|---|
| [An outage had every server call every other](bugs/bug-h1280-an-outage-that-all-look-into.md) | Reading |
| [Polls used up a firm's allowance](bugs/bug-h1281-polls-crowd-out-proposals.md) | Arithmetic |
| [A shard whose candidates were all down waited](bugs/bug-h1283-every-candidate-down.md) | 1,000 servers |
| The council stalled when 300 returned: [large blocks](bugs/bug-h1282-blocks-too-large-for-a-round.md), [repeated polls](bugs/bug-h1284-polls-that-bury-a-councillor.md), and above all [one lock](bugs/bug-h1285-the-log-behind-a-thousand-servers.md) | 1,000 servers |

The same outage was played after each of those last three mends. About 2,000 shards had lost two members, and were stopped in any case.

| | Most shards stopped after the return | Stopped 30 s after it |
|---|--:|--:|
| At first | 6,575 | 3,100 |
| Smaller blocks; shards also went home by a new rule | 6,430 | 6,200 |
| And fewer polls | 6,340 | 6,000 |
| And gates before the lock | 2,753 | 240 |
| The same, with each councillor beside a gateway and one server, not 21 servers | 1,632 | 80 |

## Where the time goes at the intended load

A gateway's 23,750 calls a second make about 250 requests a second for each server. So a frame holds one or two, and costs a seal, two system calls, a packet and often an acknowledgement.
A server then spends 270 to 290 µs on a call, against 95 with 24 servers. Its profile is flat: system calls 26%, of which the log is half, running entries 16%, signatures 14%, allocation 11%.
A gateway takes two cores, and so does the gRPC client that loads it.

These machines' network is a tunnel with one thread. It took over a core of each machine's five, and queued. A bare TCP handshake from a gateway's machine took 2 to 3 ms when idle, 3.5 at 40,000 calls a second, 7 at 95,000 and 11 at 190,000. A write takes two such round trips.
With twice the machines for the servers, that handshake took 18 ms, as idle processors bought shorter batches and so more packets. The best gateway then had medians of 30 and 40 ms and a p99 of 85, and the slowest machine's fell behind.
So this network cannot show a median of 10 ms. **Nor have we shown that a better one would.**

## What was tried at that load

Each run is 14 s from a fresh start, in this order, and includes the step from no load. Ranges are over the eight gateways.

| Servers' interval | Gateways' | Other | Median read, ms | Writes' p99, ms | Refused, of 2.7 million |
|---|---|---|---|---|--:|
| Up to 20 ms | Up to 5 ms | | 28 to 153 | 396 to 601 | 4,944 |
| Up to 6, as it was | Up to 5, as it was | | 29 to 148 | 525 to 843 | 8,288 |
| Up to 20 | 10 | | 32 to 89 | 235 to 382 | 0 |
| Up to 20 | 10 | No direct reads | 58 to 92 | 285 to 446 | 226 |
| Up to 20 | 10 | A direct read may take 250 ms | 32 to 76 | 171 to 322 | 0 |
| Up to 20 | 10 | That, and servers on one processor | 34 to 63 | 146 to 205 | 0 |
| Up to 6 | Up to 5 | | 34 to 113 | 610 to 869 | 8,730 |
| Up to 20 | Up to 5 | A direct read may take 250 ms | 31 to 162 | 471 to 1,033 | 15,713 |
| Up to 6 | 10 | The same | 39 to 130 | 608 to refused | 11,088 |

Neither longer interval helps by itself. We kept both, for unions of 96 servers or more, and only while the machine is full. With 24 servers [a longer one only adds waiting](thin-shards.md).
A direct read may now take eight times the usual, not four. One processor may be better still, but the difference is within the noise, and it would slow a refill. Pure acknowledgements are about 30% of our packets, and were left.

**Seals of direct reads are only sampled** when the caller takes no receipt, as the design had proposed and [we had rejected](direct-reads.md) on four servers. Signatures were 22% of a gateway's profile before, and 13% after, on different machines.
The rest are those of writes. The price is that a rogue can give an agreeing answer with a bad seal for about a second before that is noticed.

## The last check

This answers questions 9 to 11. No answer was wrong, no server was exposed, and no process ended by itself. `ledgerwatch-lab up` ran the servers, on two processors each, and its own gateways were stopped.
The first two runs are of commit 78d540e8, one after the other on one union. Row 18 was judged at 7c472667, and row 50 at b191a87d.

**H1286 did not show.** In ten minutes at 190,000 calls a second, no gateway answered less than 90% of any second's calls. But the p99 was twice that of the first long run, and 67,652 calls of 114 million were refused, 99% of them within 4 s.
These were other machines, so we cannot say whether the build is slower. With no fault there were 3,140 changes of epoch, and the waits rose and fell with them.

Below, a p99 is that of writes in the median second of a gateway. *Withheld* is the most that a host kept from any of the servers' machines.

| Seconds, at 190,000 | p99, ms | Failed | New epochs | Withheld |
|---|--:|--:|--:|--:|
| 0 to 600 | 254 | 67,652 | 3,140 | 9% |
| 100 to 200, the calmest | 139 | 0 | 0 | 9% |
| 540 to 600, the worst | 1,114 | 60,261 | 599 | 12% |

The run ended in its worst minute, so it does not show that this would have passed.

**H1287 shows at 85,000 a second too.** The load was the same command's, with `-rate 10625 -duration 9m`.

| Seconds, at 85,000 | p99, ms | Failed | New epochs | Withheld |
|---|--:|--:|--:|--:|
| 0 to 58 | 111 | 0 | 91 | 24% |
| 58 to 70; the firm and its councillor die at 60 | 918 | 60 | 839 | 15% |
| 70 to 180 | 1,769 | 71,205 | 464 | 17% |
| 180 to 360 | 172 | 2,396 | 811 | 26% |
| 360 to 425; they start at 360 | 2,032 | 50,045 | 1,387 | 7% |
| 425 to 540 | 106 | 0 | 278 | 12% |

All but 29 of those were refusals for overload. Calls of the death's second waited up to 3.3 s, those of the next four up to 5 s, and only then did one fail.
The firm was trusted 6 s after its start. After 64 s it had nothing left to fetch, and held 726 of its 750 seats. After three minutes it held 733.

The union was not well beforehand: 176 shards were away from home, and one machine was slow throughout. In the two bad minutes up to about 70 copies were filling, though the term of absence is ten minutes.
Our guess is that these were shards which had lost both a slow member and a dead one. We did not check it.

We had expected this load to leave room. The median machine was 31% idle, against 27% at 190,000, presumably as a lighter load buys shorter batches.

**Row 18 is broken, and so is row 12 under that load.** On a new union, as [the guide](../docs/develop/machines.md) says, eight `bench` got 191,900 answers a second for four minutes, and 47 of their calls failed. None of the check's own failed in its two minutes.
The servers counted 170,134 a second. A client joins gets of one key into one read, which they count once, so **with the guide's load the check would fail a flawless union too.** We left the check as it is, and did not run it again: the 47 calls fail the row anyway.
A minute later, with the load still on, 28 shards had stand-ins, which breaks row 12. Every other row that was judged held.

An earlier try gave no verdict. We started the check six minutes into the gateways' load, not before it. By then some random keys began like its own, and it took the union for one that had been checked.

**Row 50 held,** on eight machines of one core with 64 shards, as did every other row that was judged.

| Scenario | Fault | Calls | Afterwards |
|---|---|--:|---|
| `power` | All eight lost power under load. On each, a file that had not been synced came back empty, and one that had was whole | 11,002 | All shards served within 7 s of the start. No write or payment was lost |
| `clocks` | For 24 s, one clock was an hour ahead and another an hour behind | 14,016 | No call had failed |

## Failures, in earlier runs

The first long run, at commit 82ecd663, was the worst, and [had two collapses](bugs/bug-h1286-h1287-no-room-at-the-full-shape.md). An idle server then used 2.9% of a core.
Its last two rows used `bench --shifting --mix 20,50,15,15 --keys 10000 --duration 35s --timeout 30s --read-all`.

| Calls a second | Trouble | Result |
|--:|---|---|
| 190,000 | None, for ten minutes | At seven gateways: median read 41 to 54 ms, median write 63 to 76, p99 176 to 241, and 1,011 calls of 100 million failed. **The eighth fell behind for 100 s, and failed 1.5 million** |
| 190,000 | A firm is killed | Calls waited 4.5 s or more. In the next 50 s the p99 was about 1 s, and 0.5% failed |
| 127,000 | It stays down for five minutes | The p99 was about 650 ms, and 0.9% failed |
| 127,000 | It returns | Trusted in 8 s, but **not home after 55 s,** in which 7% failed |
| 24,000 | The servers' machines lose power, with their unsynced writes. One firm stays down | All shards served 6.6 s after the start, and no call failed. All 499,910 keys were then read back |
| 20,000 | For 22 s, three firms' clocks are off by +1 h, −1 h and +0.4 s, and two clients' by 10 minutes | No call failed. The slowest took 2.2 s |

The runs before it had only a minute's data, and other machines.

| At 190,000 calls a second | A firm dies | It returns |
|---|---|---|
| Away for 15 s, before shards went home in turn | 750 epochs in 0.65 s; p99 850 ms in that second | Home in 17 s. Up to 14% refused in a second, and 0.8% of the whole run |
| Away for 30 s, at 42828499, after 80 s with none refused at the three gateways that we looked at | p99 1.8 s in that second, and then 250 to 1,200 ms | Home in 25 s. 0.07% of the whole run refused |

An earlier power cut lost nothing either, of 500,419 keys, but 0.4% of the calls were refused as their backlog drained. In both, a file that was written without syncing came back empty.
An earlier run with wrong clocks had no wrong answer, and failed 117 calls. Calls were single-key only, and the clients kept their power.
At 4,800 calls a second the medians were 3 to 6 ms for a read and 7 to 11 for a write, with a p99 of 19 to 32. At 40,000 the p99 was 100 to 140 ms in one run with Go clients, and 500 to 600 in one through gateways, just after the long run's data had been deleted.

## An idle server

32 servers with 25 seats each, on three cores of a busy machine:

| | Share of a core | Wake-ups a second |
|---|--:|--:|
| Before | 3.5% | 780 |
| On one processor while quiet, with no sweeps | 2.6% | 420 |
| And two pings a second, not ten, for the 14 of 18 peers that share no shard | 2.2 to 2.4% | 335 |

What is left is 20 ticks, 70 pings, 16 polls and 7 syncs a second, each on cold caches. Go's monitor thread is a seventh.

## Wrong guesses

- *Half of all packets are acknowledgements.* The kernel's count included the tunnel's own.
- *A gateway of 1,000 servers takes 1.75 cores for 2,500 calls a second because it sweeps idle connections.* Giving those back sooner left 1.5 to 1.7. It has not been profiled.
- We twice mended what reading the code suggested had stalled the council, and paid for a run each time. One look at its sockets found the cause.
