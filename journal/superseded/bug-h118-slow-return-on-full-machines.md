# H118: on full machines a server that returns can take over a minute to catch up and to lead

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open, but for the lead that was lost after a hand-over. In the runs that were judged no answer was wrong, and no write was lost. It is older than the latest repairs, and is what [H24](bug-h24-recovery-on-full-machines.md) has left.

**How it showed.** In `firm-returns` of [the outside check](../../docs/promises.md#the-check), 16 servers and 8 gateways share two cores under 4,000 calls a second, and a firm is killed for 45 s.
At eb12d152, 60 s after its return, its two servers led nothing and one was still catching up. Beside a second such run a9f5741 took 19 s, so we suspected the repairs in between.

**The runs.** They do not bear that out, since a9f5741 misses the minute too. Each union had two cores, which a busy machine also used for other work. All had seed 4, and those of a round ran side by side.
*Cores* is what the union got in the half minute after the return. The runs of rounds 1 and 2 were stopped after the recovery, so their records were not judged. In round 3 the other 18 verdicts held.

| Round | Commit | Cores | Three replicas again | Leading again |
|---|---|---|---|---|
| 1 | a9f5741 | 1.9 | 44 s | 44 s |
| 1 | 1fd968b3 | 1.9 | 50 s | 55 s |
| 1 | 04a8ca44 | 1.8 | 53 s | 53 s |
| 1 | 27868a1b | 1.9 | 40 s | 42 s |
| 2 | eb12d152 | 2.0 | **Not in 60 s** | **Not in 60 s** |
| 2 | 82b4e899, with logging added | 2.0 | **Not in 60 s**: all had caught up, but two shards had no leader | **Not in 60 s** |
| 2 | a9f5741, beside busy loops | 1.7 | **Not in 60 s**; two shards did not serve, and a server was still suspected | **Not in 60 s** |
| 2 | 82b4e899, with logging, beside busy loops | 1.0 | **Not in 60 s**, and no shard served | **Not in 60 s** |
| 3 | a9f5741 | 1.9 | **Not in 60 s** | **Not in 60 s** |
| 3 | 27868a1b | 1.9 | **Not in 60 s** | **Not in 60 s** |

No run had a quiet machine, and these few cannot rule out that the repairs have made it somewhat slower. The load fills the two cores before the fault: in the two first failures half of the calls took over a second by then.

**Cause.** When processors are short, every frame waits. Two rules then take too long. The first run with logging showed the first, and the second was found in virtual time.

1. *Shards catch up in turns* (`internal/witness/turns.go`), one at a time beside full peers, and a server is handed no lead until all are done. A witness that lacks the records needs a new segment
   for each step, and those took 1 to 4 s each. Nine or more of twelve turns used up their 10 s, and the last shard had caught up after 44 s.
2. *A slow server loses the lead that it is handed* (`internal/server/steer.go`). Both peers vote for it, and wait for as long as an election takes with the quicker peer, which is each other.
   After 450 ms one of them stands, and wins before the slow one's first message has come. The offer is repeated, and the shard has no leader for a moment each time.

We have not shown that the second rule had a part in the runs above. In the one with logging, four of a returned server's shards had further elections after it had caught up, and it lost a lead that it had been handed. That is not traced.

**What is mended.** The second rule. A voter now waits for a candidate that was handed the lead, by that peer's own round trip and for at most 1.5 s ([H86](bug-h86-quick-rogue-beside-slow-replicas.md)).
A voter that has never timed it may spoil one hand-over, and times it by doing so. The cost is that a rogue in seat 0 can prolong each hand-over by as much.
The first rule stands: [more turns at once](coming-back.md#five-minutes-away-again) were slower on full machines.

**What to do.** Leave the machines processors to spare, or lower the load for a moment. In round 3 both servers had caught up and led again within about 15 s of the load's end.

**Tests.** The first is expected to fail. Both run in virtual time, with late frames in place of a lack of processors, and a9f5741 fails them too.

- `TestLongSlowServerCatchesUpBesideFullPeers`: with frames a second late, 18 shards take 76 s, at a9f5741 as now. Beside peers with room they take 27 s.
- `TestSlowServerIsHandedBackItsLead`: with frames 300 ms late, seat 0 must be followed within a minute.

**Seen since.** `TestLongComebackShortOfProcessors` failed once at 223ab737, while other work ran on the machine: an operation cost the servers 502 µs, and the audit still lagged 29 s at the end.
On a machine with nothing else, three runs each of that commit and of c1191550 took 379 to 436 µs, and all ended with a lag under 2.5 s. So we put it down to this bug, and not to a later change. That is not traced further.
