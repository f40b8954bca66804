# A firm comes back at peak load

> **Current.**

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
handed it all of them, each to be checked and challenged for. It now answers *later* ([postponed.go](../internal/session/postponed.go)).

## That was not enough

We expected the same at the intended shape, where each server has the same load. It collapsed again. One machine there has ten returning servers, so 250 replicas catch up at once on five cores.
Catching up takes a segment, an offer, a snapshot and the feed since, while the shard moves on. When every step is late, each spoils the one before.

- **Shards take turns**, two to four at a time ([turns.go](../internal/witness/turns.go)). One that waits asks for nothing and times nobody. One that its shard cannot do without does not wait.
- **A server that is there, and slow, is given time.** Requests for the feed back off, a late segment is still used, and a challenge comes four times later than for a server that is gone.
- **The two healthy replicas do not wait for the third.** Their feeds point to its messages, so they stalled on its feed. They now inline its messages for as long as it is catching up.
- **It is handed no leadership** until all its shards have caught up.
- **Backfilling has one budget** for the whole server: one job at a time, a rest after each, and 48 MiB ([backfill.go](../internal/witness/backfill.go)).

These runs have 240 servers and 2,000 shards at 190,000 operations a second, on [the machines of the final figures](../docs/performance.md#when-a-firm-comes-back), once each. Most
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

## What is left

[performance.md](../docs/performance.md#when-a-firm-comes-back) has the final figures, and says which targets they miss.

- **A turn takes about seven segments.** Until the replica has the records, each message from a peer must be verified by fetching the open segment again. That is why 25 shards take 48 s after a
  restart, and not 30. Sending only what is new, with the trie nodes that it reads, would mend it. It would also help a long refill, which fetches that segment every few seconds throughout.
- **Backfilling replays both peers' streams in full**, while the live replays share each entry's effects. Sharing them here too might nearly halve it. Each client's old receipts also have the
  witness hash the gap again, on its serving goroutine.
- **The lag does not shrink steadily.** It is the age of the oldest unchecked entry, and memory allows only a few shards' backfills at once, so it rises until the last shard is done.
- **A rogue can delay the turns.** A peer that stalls can hold a place for 10 s for each shard that it shares.
- **A gap that spans a peer's restart** is still filled by challenges, in the dear form.
- **Parsing other servers' frames is not metered by firm.**
