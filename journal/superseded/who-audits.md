# Who audits, and from what

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Partly superseded by [verify-then-act.md](verify-then-act.md): a follower's feed now goes with each acknowledgement too, as the leader replays it first. Replicas as witnesses, and the feed of inputs, stand.

## The problem

PeerReview (Haeberlen, Kouznetsov and Druschel, SOSP 2007) has each witness download a server's whole log and keep a
copy of its state. Our budget for auditing is 10% of the data traffic. At the intended load a shard sees only 95 operations a
second, so nothing can be saved by batching within a shard.

## Options

These were weighed by arithmetic before anything was built: the peak mix, 1 KiB values, two witnesses, 1,657 bytes of
data for each operation.

| Option | Audit bytes an operation | Share | |
|---|---|---|---|
| Whole logs, to separate witnesses | 6,600 | 400% | and two more copies of the data |
| The same with digests in place of values | 1,860 | 112% | |
| Replicas as witnesses; inputs only; pointers | 70 to 180 | 4 to 11% | **chosen** |
| Checking a sample | any | | misses a lie that is told once |
| Signed votes and acknowledgements, no replay | few | | says nothing about what a read returned |

Proof by bisection, as optimistic rollups do it, was rejected too: whoever loses by time-out may only have been cut off.

## Measured

At 507c4ca, data is 1,727 bytes an operation and audit adds 7.2%, about 124 bytes ([baseline.md](baseline.md)). The
arithmetic was about right. By arithmetic again, 68 of those bytes are the reads' keys and nonces, sent to two
witnesses; replacing a key that the witness already stores by a short pointer is the next thing to try.

The chosen option sends a witness only a server's inputs, its *feed*, and points to any that the witness has seen already. Three choices keep the rest small. None was measured against its alternative.

- A nonce is 8 bytes. To prepare a stale answer a server would have to log its guess in advance, one entry a guess.
- Only a leader's feed must run ahead of its messages. A follower's is all pointers, and waits up to 250 ms to share
  its framing.
- A report spends 8 bytes on the digest of a stream's receipts, which is enough because the client salts it.

## Keys that come again

The ratio stayed near 6%, against an aim of 5%, and by arithmetic half of it was the keys of reads, sent to each of two witnesses. A witness
has only a key's hash in its store, so there was nothing to point to. A table for each connection would fall out of step whenever one broke. Since
887d0b6 each stream has a table of 64 keys that follows from its own entries since the last checkpoint, so a witness that starts from a full form has it too.
Side by side, as in [cheaper-steps.md](cheaper-steps.md):

| | `audit_ratio` before | after | µs an operation before | after |
|---|---|---|---|---|
| A pointer to each key, 60 keys a shard | 0.063 | 0.038 | 197, 199 | 201, 203 |
| Keys in place, a cache line each (kept) | 0.063 | 0.038 | 197, 204 | 193, 193 |
| The same, 800 keys a shard | 0.063 | 0.044 | 226, 232 | 234, 234 |

The gain shrinks as shards grow, and is nil for evenly spread keys or those over 63 bytes. The intended 2 million keys a shard
have not been tried: expect between 5 and 6% there.

## Wrong guesses in the first design

Each was broken by a counterexample before any code existed.

| The guess | What broke it | Hence |
|---|---|---|
| Convict only from the full form | Every rogue would withhold it | R8 |
| An acknowledgement need not name an incarnation | A leader logged one in two incarnations, and both replayed cleanly | R5 |
| The gate may look at state | A rogue challenges with a message that is wrong to log and wrong to ignore | R7 |
| Seals carry a time, for truncation | A wrong clock keeps an honest server suspected | releases, R15 |
| The accused limits challenges by firm | A flood spread over honest relays makes each of them suspect | R12 |

Those about restarts are in [vouchers.md](vouchers.md).

One more lasted until spot checks got a test: that a server's two peers can choose what witnesses outside the shard check. A spot check is
for the case that both peers collude, and then neither names anything to check. An outside witness that asks the server for a position
would do no better, as silence before any authenticator cannot be challenged. So clients name positions too, by sending a receipt.
