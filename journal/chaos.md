# Chaos, and hostile input

Figures are from a 32-core AMD EPYC virtual machine (128 GiB, one virtual disk) that was always busy with other work.

## What a run is

`ledgerwatch-lab chaos --seed N` starts a fault about every 2 s, lasting from 0.2 to 12 s, while eight Go clients and eight
gateways load 24 servers. Half of the victims share a shard with the one before: drawn evenly, most faults on a union
of that size would never meet. The simulator does all this and repeats exactly, but has no sockets, disks or gateways.

- **A later write can hide a lost one**, so 15% of calls create a key that nothing else writes, and every key is read at the end.
- **At most eight clients share a key.** After an outage all their calls overlap, and each more can double Porcupine's search.
- **One limit on the schedule**, the one that P1 has: a disk is lost only when the last lost disk of its shards has recovered.
  Nothing outside a server could tell when that is, so its status now counts the shards on which it is *recovering*. A loss that
  comes too early is made a plain kill, and the report counts it as one.
- **Suspicion for dragging out an audit has no file**, and so was invisible to the first check. The status now counts that too.
- **The rate is 600 a second.** At 2,000 a run took 10.7 cores, and at 600 about 5: so thin a load shares no signatures.

It is seen to fail: `TestSeenToFailWhenWritesAreLost` wipes every disk at once. It does not see receipts that a *gateway*
gives up when retention ends, only the Go clients'; and a cut ends connections, where a real one would leave them hanging.

## What it found

| Run | Failure | Cause |
|---|---|---|
| `--seed 2 --duration 30s`, before f888fc1 | Three honest servers stayed suspected after losing their disks | Known from the simulator. Seeds 2 to 6 of a minute passed after f888fc1 |
| `--seed 4 --duration 1m`, before f888fc1 | One receipt was never confirmed | Not traced. It has not been seen since |
| `--seed 7` and `8`, `--duration 1m --absence 4s` | Receipts expired unconfirmed | A server kept no prints of what it audited from outside a shard. Once it took a seat it was sent those receipts, compared them, and still could not say so. Mended in 934c06d |

RUNS

## Hostile input

`LEDGERWATCH_LONG=1 go test -v ./internal/lab/hostiletest` attacks a real server with members' keys, and reads its heap.
Garbage, unknown keys, stalled and oversized frames, every sort of frame whole and damaged, and nearly right Raft
messages crashed nothing. Two attacks by a fellow replica made memory grow with whatever it sent:

| Heap in use after | Before 5beaeb8 | With it |
|---|---|---|
| 30,000 invented incarnations, on each shared shard | 763 MiB | 37 MiB |
| 400 MiB of signed entries that can never be compared | 402 MiB | 99 MiB |

The threat model had said "a few hundred bytes" for an incarnation, which was a guess and too low. The second had a bound, but
in authenticators and not in bytes: 32,768 of 2 MiB each. Feeds had the same flaw, and a member could also fill the operator's log.

Forgetting the oldest streams would let a rogue shed its history by inventing new ones. Refusing new streams beyond a number would
lock out an honest server after a long crash loop. Neither was built. Instead ([room.go](../internal/witness/room.go)) a quiet
track goes to disk and comes back when it is named, and only those with business pending count against a limit. What finds no
room is not acted on, and its server is suspected until it answers. Old authenticators have a budget of their own, because
any client can bring those, and must not be able to keep out an honest server's messages.

## When a leader dies

Followers waited for 1.1 s of silence even when the leader's machine had already said that its port was closed. Since 3ad780c
that ends the wait. A wrong signal costs an election and nothing else. A machine that loses power says nothing, and is like `pause`.

BENCH
