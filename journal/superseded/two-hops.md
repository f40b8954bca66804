# Receipts in two hops or three

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

## The problem

A result crosses between firms three times after it reaches the leader: to a follower, back, and to the client. Each crossing costs a
signature, a sync and a wait for the next batch. The follower has replayed the result and could give it to the client itself. But then the
client acts on an acknowledgement that no replica has verified, which is the one thing that [the second design](verify-then-act.md) forbids.

We built it, to keep it only if the model and the simulator's oracle held. **They do not, and three hops stay.** Two hops were a
quarter to a third faster, so the code is kept: 09bb678 (model), b9bd1bf (the protocol) and 2befa2e (the simulator's rogue), on c2a5424.

## What was built

The leader signs a *claim*: its term, the root of some results, and the follower that may acknowledge them. The follower sends each client its
results, the claim and its own acknowledgement. The leader answers as before whenever the follower cannot, and for ten seconds after a call has
timed out. So two hops do not replace three, but come on top: 920 lines added and 110 removed, in 47 files, without tests.

We expected three safeguards, and needed seven.

| Safeguard | Without it | Shown by |
|---|---|---|
| A third proof: an acknowledgement that follows a higher term in its stream | A rogue deposes the leader, goes on answering for it at positions that its log never reaches, and admits losing them | Model; 87 seeds of 1,500 |
| A claim names the last position that the leader has verified of the follower | The rogue signs at a position so old that nobody has a record of it | Argument only |
| A floor covers all that was claimed, and its issuer's next grant replaces that part | A follower answers a client, loses its disk or says so, and votes for a log without that write. If the part is never replaced, one lost disk stops the shard for good | Model; 6 seeds of 1,500 |
| New: a claim names only a stream that the leader has seen take part in Raft | The rogue shows the leader a stream that never joins, and answers in that one while it votes in the other | Model |
| New: a replica that has lost data keeps that part of its floor | Two lost disks lose a write silently, where the shard should wait | Model |
| New: the client has both halves confirmed, against the end of each log and not its commit index | The rogue acknowledges on a branch that only the client sees. And both halves come before the commit | Model, for both halves; the rest by argument |
| New: a farewell is a message, and an acknowledgement after it is a proof | The rogue restarts with one peer's grant, and the other still claims results for its old stream | Argument only: 1,500 seeds passed without it |

## What two promises lose

**Replicas that have joined may not serve again.** A leader claims an entry, and the append is lost or withheld. A follower restarts on a good disk,
and its floor now covers that entry. The leader then falls silent or is evicted. The other two are honest, have joined and reach each other, and neither can be elected.

We found no rule that avoids this. They cannot tell that run from one in which the follower did answer a client, and came back on a disk from a moment
before: there they must wait, and here they must not. The wait can only be moved, by counting a grant once its entries have arrived; we did not build that. A rogue gains
little by it, since it can already withhold its grant. But it also happens with no rogue (seed 7290), and the way out is an amendment.

**A proof needs the client.** With three hops, all that a client accepts has been verified by an honest replica, and the two witnesses prove a fork between
themselves. With two, the only copy of an invented acknowledgement is the client's. If that exits without a directory for its receipts, or is cut off until
the witness has dropped its record, a write is lost or a read is stale and nobody is ever proven guilty. With clients' reports switched off, three hops had no unproven
anomaly in 1,500 seeds, and two hops had 59 in 600. `Confirm` still fails for those results.

## What the model and the oracle said

The model breaks `ServesAgain` after 493 states, by the run above. With that case excused, every property holds in all 24 small scenarios (10 million states) and in
19 of the 25 large ones. Of those 19, seven were last run before two late corrections to the model; the other six did not finish or were not run. The searches grew up to twelvefold.

The oracle was left as it was. `ledgerwatch-lab sim --seed N --seeds COUNT`:

| | Seeds | Broke a promise | By the floor | Wrong answer unproven, or honest server framed |
|---|---|--:|--:|--:|
| Three hops, c2a5424 | 1 to 10,000 | 0 | | 0 |
| Two hops | 1 to 10,000 | 8 | 5: 596, 5483, 6986, 7290, 7613 | 0 |
| Two hops, with rogues that invent acknowledgements | 500,000 to 507,999 | 7 | 4: 503344, 503599, 507379, 507691 | 0 |

The other six (399, 2277, 9840, 501625, 504779, 506194) left a replica behind, a seat unmoved or a receipt unconfirmed. We did not trace them to a rule of two hops, nor rule that out.

The old rogue alters one field of something genuine, and never once made an acknowledgement that needed the new proof. With a trick written for it, the proof convicted 608 times in 4,000
seeds. So a clean run of an oracle says little about a mechanism that its rogue cannot reach.

## What it gains and costs

Three runs of 60 s each, in turns, through gateways. Every answer was checked, none was wrong and none failed. Each cell has the three runs in order of size.

On a 32-core AMD EPYC virtual machine: `compare -systems ledgerwatch -rate 6400 -keys 30000 -duration 60s -shifting -lone`, and the same with `-rtt 2ms`.

| ms | Three hops | Two hops | Three, 2 ms apart | Two, 2 ms apart |
|---|---|---|---|---|
| Reads' median | 7.9, 8.3, 9.0 | 5.6, 6.1, 6.3 | 13.8, 13.9, 14.9 | 9.4, 9.6, 10.6 |
| Reads' p99 | 12.4, 12.9, 15.0 | 9.5, 10.3, 10.5 | 20.8, 23.4, 27.4 | 16.4, 19.2, 21.5 |
| Writes' median | 7.9, 8.3, 9.0 | 5.7, 6.1, 6.3 | 13.9, 13.9, 14.9 | 9.4, 9.5, 10.6 |
| Writes' p99 | 14.5, 15.2, 17.6 | 10.3, 11.1, 11.6 | 23.8, 25.4, 29.1 | 18.0, 20.1, 22.3 |
| A lone caller's median read | 7.7, 8.0, 8.7 | 5.4, 5.9, 6.1 | 13.7, 13.8, 14.5 | 9.2, 9.4, 10.0 |
| A lone caller's p99 read | 11.9, 12.7, 14.4 | 9.1, 10.0, 10.2 | 20.6, 22.5, 26.4 | 15.7, 16.8, 20.3 |

The host withheld processors during the first pair of runs with 2 ms, which gave the worst figures of both.

High load, on two 8-core AMD EPYC virtual machines, one for each rate: `compare -systems ledgerwatch -shards 200 -rate R -keys 50000 -duration 60s -shifting`.
At 18,000 the machine is saturated. Bytes and packets are all of the loopback's, callers' included, over the middle 50 s.

| For each operation | Three hops, 12,000 a second | Two hops | Three, 18,000 | Two |
|---|---|---|---|---|
| Servers' and gateways' processor time, µs | 399, 402, 407 | 403, 417, 427 | 269, 273, 286 | 270, 285, 291 |
| Of that, gateways' | 116, 120, 123 | 131, 133, 138 | 72, 76, 78 | 83, 88, 90 |
| Bytes | 4,083, 4,092, 4,106 | 4,852, 4,899, 4,909 | 3,707, 3,735, 3,780 | 4,729, 4,982, 5,002 |
| Packets | 3.7, 3.7, 3.8 | 3.5, 3.6, 3.9 | 1.1, 1.2, 1.4 | 0.8, 1.0, 1.1 |
| Bytes to disk | 3,596, 3,677, 3,767 | 4,050, 4,148, 4,185 | 2,480, 2,541, 2,694 | 2,536, 2,804, 2,868 |
| Reads' median, ms | 27, 28, 29 | 19, 22, 24 | 92, 124, 147 | 105, 120, 208 |
| Reads' p99, ms | 52, 54, 66 | 42, 47, 54 | 321, 400, 1,004 | 401, 582, 1,871 |

So about 4% more processor time, a fifth to a third more bytes, and no gain once the machine is full. Both followers answer a write, and the reads that share its batch, so those values
travel twice; naming one follower would save some of that. At 6,400 a second the bytes rose by 13%. We did not run the customer's shape.

## Wrong guesses

- That the third hop could be deleted. A follower may be out of a client's reach, or say that it has answered when it has not, so the leader's answer stays.
- That an append could be the leader's half. It holds other clients' writes, so each needs a second, short entry.
- That the floor was a matter of bookkeeping. It is where the promise breaks.

## If it is taken up again

Answer only reads in two hops, and only those that rest on a committed log. No floor would change, so the first loss would go, and reads are four operations in five. A stale read would
still need its client for the proof. We have not built or searched that.

On that branch, `docs/` and `docs/verify.py` do not describe the new receipt or proof, and six tests of package `server` fail because their set-up expects the leader to answer.
