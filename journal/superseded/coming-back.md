# A firm comes back at peak load

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

## The problem

A short outage at the peak turned into a long one. With the first design, on 240 servers, a cut of 45 s was followed by 26 GB of audit traffic and
a lag that never stopped growing. [Verifying first](verify-then-act.md) made that matter more, since a replica now waits for its witness, and
[the cheaper catch-up](catching-up-again.md) had been tried only on eight servers with processors to spare.

So we began with `ledgerwatch-lab comeback` (1d029f9), which makes the fault and gives a verdict. On 32 servers with the intended load and shards for each, on eight
two-core machines, it showed a collapse: 1.9 million operations failed, the union was not well after 139 s, the lag was 185 s, and each returning server had cost 2,772 MB.

Each remedy was sensible for one stream on an idle machine. But whenever one came late, its time-out chose a dearer one: the feed, then a
segment, then a challenge. **Being slow made more work.** Every change below removes one such loop.

## The options

To get level again a witness can replay all that it missed, or skip to a certified checkpoint and replay the gap afterwards. We had
[chosen the first](catching-up-again.md#what-we-got-wrong) up to 2,000 writes, because skipping fetched the open segment again and again, and the gap came as self-contained segments.

Neither cost is in the nature of skipping. The open segment can be made short, by closing it when the witness asks. And the gap can come as the compact feed, if the witness carries forward
in memory the records that it had when it left. Replaying first has a cost that is in its nature: the shard is short of a replica until it is done, so it is urgent, and cannot be slowed.

These runs are `comeback --rate 6400` with 8 servers and 67 shards on six cores of an AMD EPYC virtual machine that was busy with other work, once each.

| | Audit traffic for the victim | p99 after the return, and calm | Victim's memory, and the others' |
|---|---|---|---|
| The gap comes as a compact feed; replay first where possible (3ec0c4d) | 182 MB | 218 and 15 ms | 523 and 314 MiB |
| Always skip after 5 s away; old receipts are reported a slice at a time (a2e1fef) | 42 MB | 47 and 12 ms | 363 and 262 MiB |

We keep the second. The first row's p99 had a cause that we had not thought of. Clients held 45 s of receipts that the returning witness had not reached, it answered *ahead*, and so they
handed it all of them, each to be checked and challenged for. It now answers *later* (`internal/session/postponed.go`).

## That was not enough

We expected the same at the intended shape, where each server has the same load. It collapsed again. One machine there has ten returning servers, so 250 replicas catch up at once on five cores.
Catching up takes a segment, an offer, a snapshot and the feed since, while the shard moves on. When every step is late, each spoils the one before.

- **Shards take turns**, two to four at a time (`internal/witness/turns.go`). One that waits asks for nothing and times nobody. One that its shard cannot do without does not wait.
- **A server that is there, and slow, is given time.** Requests for the feed back off, a late segment is still used, and a challenge comes four times later than for a server that is gone.
- **The two healthy replicas do not wait for the third.** Their feeds point to its messages, so they stalled on its feed. They now inline its messages for as long as it is catching up.
- **It is handed no leadership** until all its shards have caught up.
- **Backfilling has one budget** for the whole server: one job at a time, a rest after each, and 48 MiB (`internal/witness/backfill.go`).

These runs have 240 servers and 2,000 shards at 190,000 operations a second, on the machines of the final figures, once each. Most
were built with counters added, and a commit marked ~ is the nearest that was kept. The machines' hosts were shared, and the calm p99 varied with them, so compare each run with itself.

| A cut of 45 s | Failed | All well; leading again | p99 after, and calm | Audit traffic for each victim | Lag under 10 s |
|---|---|---|---|---|---|
| All shards at once (~a2e1fef) | 98,000 on a loading host | Never | Time-outs | 730 MB | Never |
| Turns; backfilling gets a tenth of the time (~8e41395) | 0 | 14 s; 52 s | 344 to 420, and 305 to 394 ms | 110 MB | Not in 90 s |
| Backfilling gets 40% or more, in jobs of 3 ms (7cdc5e6) | 0 | 12 s; 20 s | 336 to 385, and 183 to 263 ms | 83 MB | Not in 75 s |
| Jobs of 10 ms, and the next feed is fetched meanwhile (~e2142c8) | 2,224, most on one shard | 18 s; 34 s | 607 to 1,132, and 145 to 163 ms | 141 MB | Not in 75 s |
| And only a tenth of the time once the machine is full (8b01555) | 0 | 15 s; 25 s | 205 to 386, and 116 to 131 ms | 85 MB | Not in 120 s |

The lag and the p99 pull against each other here. Backfilling 45 s costs a server about 3.3 s of a processor, so ten servers need 33 s from a machine that has about one core to spare. The fourth
row tried to take it: most servers were done 45 to 65 s after the return, the last after 75, and callers waited five times as long meanwhile. We keep the last row, since the other witness has checked the gap, and
a caller notices a wait more than a late second check. That row's failures came in the first seconds, from a healthy server that fell behind, and we did not find out why.

## Five minutes away

We took this for the same case with a longer backfill. It collapsed at dcdffb9: 53,000 to 116,000 operations failed on each loading host, each victim cost 1 GB, and nothing had improved after two minutes.

A restarted replica must also join, so its shard has more steps, with pauses between them in which nothing is under way. A turn ended at the first such pause, or after 3 s. So the turns limited nothing, and
a shard that was cut short went to the back of the queue and began again. A turn now lasts until the replica has joined and both replays have their records, for up to 10 s. Backfilling and
challenges for stray authenticators wait for the queue (8b01555). Then nothing failed, a victim cost 146 MB, and all were well after 48 s.

## What else we found

- **Honest peers were ignored as a nuisance** five to seven times a run. A leader that hands a shard back makes its successor start a new term, and the blame for that term went to whoever had sent the last message:
  the leader. `TestLeaderIsNotBlamedForHandingBack` holds it, and no peer has been ignored in these runs since.
- **Failover** waited for a fixed time of silence. A server that is at work now pings every 100 ms and is given up after 450 ms, or after three times its worst recent gap, so that a full machine brings no elections on top.
- **A leader could withhold a snapshot**, and keep a follower behind with no deviation. The follower now turns to the other follower.

## What failed

- **A checkpoint at the first sign of a returning peer** (dd85787). With turns, the segment had grown long again by the time that it was wanted. It is now made on the request.
- **No audit challenges to a server that is unreachable.** Answering those that have piled up is the largest cost of the first seconds. But two tests with a stalling rogue showed that it could then escape suspicion, so this was never committed.
- **Longer batches while short of processors**, which the first design had. They slowed the very messages that catching up waits for (removed in 781ee58).

## Second round: where the work really went

At 8b01555 no call failed, but the lag, the p99 and the time after five minutes away all missed. We had four guesses, listed as left to do: send a turn only what is new, share effects
between a backfill's two replays, fill the gaps in order, and stop hashing a gap again for each client. Then we logged every request for a feed or a segment, and profiled the first seconds. **The first
two guesses were not where the time went**, and were not built.

Two small unions served, each with the intended load and shards for every server: 32 servers on eight two-core machines, and 40 servers of four firms on four five-core ones. Both are harsher than
the intended shape, the first because its machines are 85% busy when calm, and the second because three machines bear all the peers' work. Each row is one run of `comeback`, built with logging added.

| A cut of 45 s | Machines | p99 after, and calm | Lag under 10 s after | Audit traffic for each victim |
|---|---|---|---|---|
| Before (0b488bd) | Two-core | 805 and 230 ms | Not in 85 s | 50 MB |
| No chasing the feed; a rest for the job alone (~8e5b869) | Two-core | 279 and 245 ms | Not in 75 s | 36 MB |
| The same | Five-core | 338 and 105 ms | Not in 65 s | 36 MB |
| Old hashes are kept (~4bb665d) | Five-core | 221 and 84 ms | Not in 60 s; backfilled in 49 to 57 | 34 MB |
| A job every 80 ms (~294f3c0 without ef5242e) | Five-core | 267 and 80 ms | 48 s; backfilled in 27 to 36 | 29 MB |
| Old receipts are reported by backlog (294f3c0) | Five-core | 340 and 73 ms | 41 s | 33 MB |

- **Witnesses chased the feed where they should have skipped.** What waited when the link failed was a few entries ahead, and so was an answer to an old challenge, or a client's old receipt. Reaching it
  counted as progress, so the witness fetched the other 45 s with every message inlined, a signature each, outside the turns. That made the stalls of 3 to 5 s right after a return. A server that is back now
  shows the end of its stream at once, the witness waits for that, and only a signature near the newest ends an absence.
- **Backfilling had 2% of a processor, and not the tenth that we thought.** Its rest was in proportion to the time from starting a job to hearing of its end, most of which is waiting. A gap of 45 s
  costs about 2 s. Measuring inside the job was not enough either: on a full machine 10 ms of work take 35. The time between jobs is now bounded.
- **Clients' reports cost as much as the backfill**, on the serving goroutine, in pieces of up to 250 ms. Each client had the gap hashed twice. The hashes are now kept for a minute (`internal/witness/oldhashes.go`).
- **A client gave each shard an equal slice of a round**, so a hot shard's receipts took 15 s longer than its backfill. Slices now go by backlog.
- **Sharing effects would save about 4%**: executing writes is 0.13 s of a backfill's 1.73. Signatures are 0.36 s, hashing 0.34 s, and no part is larger.

**The lag and the p99 still pull against each other**, as the last three rows show. This time we chose the lag, since a lie of two firms is to be proven within 60 s of the return, which is a promise. [The intended shape](#at-the-intended-shape) puts that choice in doubt.

### Five minutes away, again

| Five-core machines | Failed | All well; leading again | p99 after, and calm | Audit traffic for each victim |
|---|---|---|---|---|
| Turns go by the returning machine's load alone (~4bb665d) | 1,942 | 59 s; 89 s | 1,752 and 115 ms | 140 MB |
| Peers say when their machines are full (a6f17eb) | 0 | 31 s; 33 s | 385 and 96 ms | 103 MB |

The returning machine was 70 to 80% busy, and so gave out more turns, while its peers were at 95% from reading snapshots for it. Slow snapshots then needed more segments, 79 MB against 34. Now a shard with a full peer
has its turn alone, fetches from the follower if that has more room, and leaves older versions until the turns are over. **Fewer turns at once finished in half the time.**

### A graceful restart while a firm is down

Such a shard has one replica of three until the new process has joined, so it must pause, and the question is for how long. On the two-core machines it was over 10 s, and 13,731 calls failed.

| Where it went | Before | Now |
|---|---|---|
| The old process waited for a moment with nothing to write, though it logs a refusal for each request | Up to 3 s | It stops once the farewell is sealed: 0.3 s |
| The new one replayed the open segment of each shard | 3 to 5 s | The farewell closes them: 0.5 s |
| Each side fetched and replayed the other's open segments, one after another | 4 s | Peers close theirs when it says that it is leaving: 2 s |
| The election waited for a back-off | 1 s | A request to join ends that: 0.5 s |

The longest call then took 4.3 s, and none failed (one run, ~94204d3).

### The moment of the fault

Each call waited out its own 700 ms at a leader that the client already knew to be silent, and one that was sent there again waited 1.4 s more. A follower also took the last hand-back for an election under way,
and gave it 200 ms. With both mended, the five-core union's shards answered 0.76, 0.91, 1.11 and 1.37 s after a cut.

### At the intended shape

The small unions promised more than the large one kept. These are on 240 servers, once each, on the same machines within 35 minutes. One machine's host withheld up to 30% of its time.

| | Failed | All well; leading again | p99 after, and calm | Lag under 10 s after | Audit traffic for each victim |
|---|---|---|---|---|---|
| A cut of 45 s (a6f17eb) | 0 | 4 s; 15 s | 217 to 264, and 207 to 708 ms | Not in 95 s | 37 MB |
| The same, with a job every 80 ms (294f3c0) | 0 | 5 s; 21 s | 550 to 804, and 207 to 414 ms | 68 s | 44 MB |
| Killed for five minutes (294f3c0) | 8,600 | 72 s; 101 s | 598 to 1,994, and 122 to 146 ms | Not in 130 s | 175 MB |

The last row is worse than at 8b01555, and than the small union's 31 s with no failure. **We had tried the faster pace only on short cuts.** After the long absence the servers that were done with their turns backfilled
at that pace, and took back their leads, beside others on the same machine that were still catching up. The machine was over 90% busy, and calls to its shards were shed. That is our reading of the load and the times, and no run has tested it.
A full peer also makes turns go one at a time, and here some peers were full even when calm, which may be why they took twice as long.

## What is left

performance.md has the final figures, and says which targets they miss.

- **The fast pace should be only for a gap that can be filled within the minute**, and only while the machine is under about 90% busy. A server should not take back its leads while its machine is full. Try these first, on the long absence.
- **Backfilling competes with callers for the processors.** On a thread of low priority it would take only idle time. We did not try that: Go's collector stops every thread, and would wait for that one.
- **A turn still takes about seven segments**, each with the leader's checkpoint of 100 KB or more. After a restart that is a third of the audit traffic. Sending only what is new would save those bytes, but little time.
- **After a crash, all peers fetch the server's open segments at once**, outside the turns, although they have replayed all but the last few entries. That is the worst second after a restart.
- **A backfill begins by replaying the segment before its gap again**, a fifth of its work after a cut. The replay that the witness gave up could be handed to it.
- **The lag falls in steps**, as a gap counts as filled only up to a signature, and a follower's segment can span half a minute. Above 80 MiB of backfills, as with much data, they go one by one and it falls only at the end.
- **After a restart a server's own figure for its lag is too low**, since it does not know when its gaps began. Clients' figures are right, and `comeback` and a gateway give the worse of the two.
- **A rogue can delay the turns.** A peer that stalls, and says that its machine is full, can hold up all others for 10 s for each shard that it shares.
- **A peer that says that it is catching up is not challenged for an unanswered message** in the first 30 s after its return.
- **A gap that spans a peer's restart** is still filled by challenges, in the dear form.
