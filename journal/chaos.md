# Chaos, and hostile input

> **Partly superseded** by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design. Its mark then: Partly superseded by [verify-then-act.md](superseded/verify-then-act.md) and [coming-back.md](superseded/coming-back.md): the findings before "On the second design" are of the first, and failover is now quicker. What a run is stands.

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
gives up, only the Go clients'; and a cut ends connections, where a real one would leave them hanging.

## What it found

| Run | Failure | Cause |
|---|---|---|
| `--seed 2 --duration 30s`, before f888fc1 | Three honest servers stayed suspected after losing their disks | Known from the simulator. Seeds 2 to 6 of a minute passed after f888fc1 |
| `--seed 4 --duration 1m`, before f888fc1 | One receipt was never confirmed | Not traced. It has not been seen since |
| `--seed 7` and `8`, `--duration 1m --absence 4s` | Receipts expired unconfirmed | A server kept no prints of what it audited from outside a shard. Once it took a seat it was sent those receipts, compared them, and still could not say so. Mended in 934c06d |

After that, 13 runs of two minutes on 24 servers ended, and all passed: seeds 1 and 2 at 934c06d and 3 and 4 at d3e777b; and with
`--absence 4s`, which moved 88 to 154 seats in each, 101 to 104 at 934c06d and 105 to 109 at d3e777b.

At f310bc8, on virtual machines of 8 cores, **seeds 1 to 20 all passed**. A first attempt at f63b143 had lost five of them to
"address already in use": those machines give outgoing connections the ports from 16384, which the lab had taken to be safe.
It now asks the kernel. With `--absence 5s`, 18 of seeds 21 to 40 passed, and **seeds 22 and 36 failed**: an honest server
stayed suspected by one other, and a client's receipts were not confirmed. Nothing was lost or stale, and there was no proof.

**`chaos --seed 36` then failed most times**, with or without moves. One follower is away, so only the other
acknowledges the leader. The leader is wiped and catches up, and about a second later that follower is killed and wiped in turn,
0.2 s before the first plea reaches it. Nobody could then bear the reply out. The schedule is unchanged: it is the server that
said too soon that it had recovered. [testimony.md](superseded/testimony.md) has the cure.

Ten more runs of those two seeds, on a machine with a load above 150, twice let receipts expire unconfirmed for another reason. Once a
witness that had just taken a seat needed a plea for every receipt; it was also pleading again for replies already borne out, which is
mended. The other was of receipts from around a flap in seed 36. It did not come again, but a run on four cores, with each late verdict
logged, showed the likely cause. Just after that flap one witness is killed, put back on an old disk, caught by two blackouts and wiped.
Receipts waited 40 s for it, of which about 30 were its faults, and a client gave them up after `retention`, which is 60 s there. That was too soon
in any case: a witness that is away releases nothing, and can compare them when it is back. A client now waits until the witness says that
it has released them, or for `grace`.

At fe61dd6 **seeds 1 to 20, 36, and 22 with `--absence 5s` all passed**, each run once: three or four at a time on 16 of the cores, at a load
average of 19 to 62. They answered 1,435,174 operations and acknowledged 577,730 writes, and every server was trusted within about 6 s of the end.
Seed 22 moved 110 seats. Seeds 36 and 22 had passed at 6eed13a too.

Two other tests were replaced after they failed, and each was reviewed. The replica's oracle could not see an entry that one
step commits and drops (seed 1473), and now takes it from the leader's log before the step. The flood's test stalled under
the race detector, whose flooder was too slow to be turned away. Its first replacement forgave calls that got no answer;
the review noticed, and b7b72c8 demands them again.

One test was changed after it failed. `TestLongSeatsAreRefilled/drained` killed a drained server for good, wiped one of its
witnesses, and demanded that every receipt be confirmed. The witness could only challenge the dead server for the log behind
its last replies, which is why [founding.md](../docs/operate/founding.md) says to keep a drained server running. The test now starts
an absent or drained server again before the verdict, and no longer excuses it from any check.
A review found the old test wrong and the new verdict stricter, but one demand gone, from `absent` too, which had not
failed: that the wiped replica catches up while the old holder is dead. The test now awaits that first.

## Real power cuts

24 servers on eight virtual machines of two cores, under `chaos --dir DIR --no-faults --duration 170s --rate 3000` from a ninth.
One machine lost power, and then all eight three times, the last 3 s after a restart; unsynced writes were dropped. Two were
cut off, two clocks jumped by hours both ways, and one disk was filled. At f63b143 it passed: 411,910 operations answered,
167,606 writes acknowledged, none lost. The three servers on the full disk said "the server has stopped signing: cannot write
the log", and came back once there was room.

The first such run, on an earlier commit, failed to recover: a power cut undid the removal of the file that filled the disk.
The plan now syncs that directory, and nothing else.

## Hostile input

`LEDGERWATCH_LONG=1 go test -v ./internal/lab/hostiletest` attacks a real server with members' keys, and reads its heap.
Garbage, unknown keys, stalled and oversized frames, every sort of frame whole and damaged, and nearly right Raft
messages crashed nothing. Two attacks by a fellow replica made memory grow with whatever it sent:

| Heap in use after | Before 5beaeb8 | With it |
|---|---|---|
| 30,000 invented incarnations, on each shared shard | 763 MiB | 37 MiB |
| 400 MiB of signed entries that can never be compared | 402 MiB | 99 MiB |

The threat model had said "a few hundred bytes" for an incarnation, which was a guess and too low. The second had a bound, but
in authenticators and not in bytes: 32,768 of 2 MiB each. Reading showed the same flaw in feeds. A member could also
fill the operator's log with false answers.

Forgetting the oldest streams would let a rogue shed its history by inventing new ones. Refusing new streams beyond a number would
lock out an honest server after a long crash loop. Neither was built. Instead (room.go) a quiet
track goes to disk and comes back when it is named, and only those with business pending count against a limit. What finds no
room is not acted on, and its server is suspected until it answers. Old authenticators have a budget of their own, because
any client can bring those, and must not be able to keep out an honest server's messages.

## When a leader dies

Followers waited for 1.1 s of silence even when the leader's machine had already said that its port was closed. Since 3ad780c
that ends the wait. A wrong signal costs an election and nothing else. A machine that loses power says nothing, and is like `pause`.

`ledgerwatch-lab bench --servers 24 --shards 2000 --rate 40000 --duration 15s --keys 50000`, with these flags. No operation
failed in these runs. The machine's load average was 28 to 60 as each began. "Other shards" is over the three seconds after the fault.

| Fault | Commit | Its shards answer after | Other shards' p99 | Slowest request | Operations/s |
|---|---|---|---|---|---|
| None | 5814def | | 42 ms (all) | 0.10 s | 39,930 |
| `--victim s1` | 32b93a2, before | 2.26 s | 109 ms | 2.51 s | 39,884 |
| | 3ad780c | 1.14 s, 0.88 s | 197, 77 ms | 4.36 s, 0.73 s | 37,171, 39,905 |
| | 5814def | 1.22 s, 0.93 s | 99, 72 ms | 1.19 s, 0.93 s | 39,925, 39,898 |
| `--victim f1` | 32b93a2, before | 2.36 s | 240 ms | 2.35 s | 39,905 |
| | 3ad780c | 2.76 s | 1,194 ms | 3.69 s | 38,349 |
| | 5814def | 1.01 s | 151 ms | 0.96 s | 39,896 |
| `--victim s1 --fault pause` | 3ad780c | 2.19 s | 159 ms | 2.16 s | 39,914 |
| | 5814def | 1.90 s | 80 ms | 1.85 s | 39,912 |
| `--victim f1 --fault pause` | 5814def | 1.90 s | 104 ms | 1.88 s | 39,877 |

The first run of each kill at 3ad780c fell behind the load late in the run; other work is the likely cause, but that was not shown.
Two more, begun at a load average above 100, were failing requests before their fault and are left out.

So a killed leader's shards answer within the 2 s aimed for when the union keeps up, and a silent one's only just, and not always.
**The other shards miss their 50 ms** in every run. One untested explanation is that a read's round asks one follower, and waits
for a tick or two if that is the one that died. These runs should be repeated on a quiet machine.

## On the second design

Porting the trials and the black box found four faults in the system, none of which lost a write or gave a wrong answer.

- **A witness that had just left a shard told clients that their receipts were gone** (`chaos --seed 22 --absence 5s`). It now says
  only that it has not come that far, and the client turns to the successor.
- **A blank opening cut off the unverified end of the stream before it.** A leader that crashed, lost its seat and returned still had
  that log, yet its last receipts were given up with no admission of loss (the same seed). The witness now challenges for the rest.
- **The status blamed the healthy server.** A join grant that waited for the third replica's stream was listed as missing, so an
  operator might have waived the only good copy (`blackbox local -only floor`).
- **A pause shut a firm's clients out.** A server charges a firm eight times the time that its frames take. Stopped for 82 s in the
  middle of one, it ignored that firm's gateway afterwards. The charge for one frame now has a bound.

Two checks had to change with the design. A leader that loses its disk can take with it replies that one witness never replayed, so a
trial lets a receipt be given up only if that incarnation is admitted to be lost, and the lab did take that disk. And writes that used to be
refused are now unknown, which made one history too hard to search, so writes that no answer can tell apart are tried in one order only.

A rogue that its peers ignore or have displaced (`end-terms`, `zombie`) holds up the confirmation of its shards' receipts until it is
evicted ([blackbox.md](blackbox.md)).

`chaos --seed 2 --absence 5s` had a witness give up the last receipts of a leader that was down and had just lost its seat.
No disk of that leader was lost, and every write was there. [receipts-after-moves.md](superseded/receipts-after-moves.md) has the cause and the mend.
