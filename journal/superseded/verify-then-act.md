# The second design: nothing on one firm's word

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Partly superseded by [third-signature.md](third-signature.md) and [digests-once.md](digests-once.md): only in how a move is approved, and in how a witness stores its digests. This is the present design.

## The problem

At f721e62 one rogue firm could do each of these, stay trusted, and leave no proof:

- erase a shard, by having an honest replica outvoted and then feeding it an empty log;
- plant records under an honest client's name, by offering a snapshot from a checkpoint that it had invented;
- stop a shard for good, with one message in term 2⁶¹−1;
- serve stale reads for minutes and undo confirmed writes, by running two processes under one key;
- have a write applied twice, by telling its client that the session had expired.

A review from outside found them, with tests. Our own simulator had not, because it skipped the history of any shard that was lied on, and
ended half of its runs in an excuse. Once it judged by outcomes it found a split brain and an erased write by itself ([oracle.md](oracle.md)).
`docs/audit/traps.md` has every attack, with the test that now holds it off.

They have one cause. The first design acted on a message at once and audited it afterwards, and it let a server say that it had lost its disk.
So a rogue could act, and then plead loss. We had closed one case of that after another: pledges, testimonies, founding, agreement, opinions, stamps, age checks,
detention. Each has an entry here, and the holes were in the gaps between them.

## Options

| Option | What became of it |
|---|---|
| Patch each attack | Not tried again. It is what we had been doing, and it had brought the witness to 6,300 lines and one struct to 97 fields. |
| Forbid the plea of loss | An honest server that loses its disk would be suspected for good, which breaks P4. |
| Read from two replicas outside the log, with new proofs in place of replay | Dropped on paper. A rogue escaped it in seven ways. A list of invariants is never complete, and replay is. |
| Treat two conflicting certificates as a proof | Dropped on paper. It convicts an honest server that has lost its disk. |
| Byzantine agreement | Not tried. It takes four replicas where the union has three, and gives an auditor no evidence. |
| **Replay before acting, and two signatures on every result** | Chosen. A lie that nobody has acted on does no harm, so the plea of loss can be allowed without conditions. |

The rules are R13, R14 and R16 to R19 in [architecture.md](../../docs/architecture.md#invariants).

## Choices made while building it

**A blank opening continues the chain.** We first meant it to start a new chain at position 1. Carrying on from the same position keeps one log for each shard,
and lets a server that has gone blank still answer for its old streams. It is also the only way to give up a log: the `Discard` prompt is gone, and a leaver opens blank too.

**A line is one hash.** A witness that skips must know that the new stream continues from what it has verified. A list of signed openings would grow for ever, and a
list of the last few could be flushed by restarting. So a checkpoint holds a running hash of the openings, and the server sends those that the witness lacks, unsigned.

**One reminder does three jobs.** A stale number, an old disk and a wiped disk each had a refusal of their own on paper. All three are a signature of the server's that
is not on its disk, under a number no lower than its blank opening's. So a peer just shows the last one that it holds.

**An old disk is kept until it can be refilled.** The plan was to set its records aside after going blank. Storage has one set of values for a shard, so instead
the replica stays as it is, and unjoined, until both peers are there and one is seen to have data. A waiver can name it meanwhile. After that its records are gone, although it may not hold its floor yet.

**Each step's results have a root of their own.** A root over all that is pending would be hashed again for every round, which grows with the square of the round trip.
The price is that a lost round must be asked again, batch by batch.

**`Expired` needs two signatures too.** It was to end a write as unknown on the leader's word. But it also tells the client which session to use next, and a false number
near the top of the range would have locked that client out of the shard for good.

**A pointer into the third replica's replay carries a check.** That replay is on its server's unsigned word. A rogue could feed a witness a false message, so that the
witness's replay of the *honest* third produced an acknowledgement that was never sent, and then log that one. Sixteen bytes of hash for each pointer would stop it, at about 2% of
the data by arithmetic. Four bytes do, if they are salted with a number that the rogue never sees.

**Two witnesses swap with the client's own report.** It was to be a frame of its own. The report already compares positions by a short digest, and asks for the signature
only if that fails. The oldest unmatched position is repeated beside the newest, or a rogue could keep each witness ahead of the other whenever it reports.

**The record holds digests, not hashes.** With the digests between two authenticators a witness can show any position as signed. They go in one row for each batch, and
each second in a row for each stream, so each is written twice. A row for each stream in each batch would have doubled the rows in the index.

## What the model found before the code ran

The exhaustive search in [model/](../../model/README.md) broke the rules as we had written them in six ways. Each is now a switch there.

| The rule said | What broke it | It now says |
|---|---|---|
| An outside witness's certificate serves one that has verified nothing of a line | A rogue opens blank, forks, and starts each witness on a branch. The records never overlap, so there is no proof. | Only while that witness has not joined, as its grants then tie the replay down |
| A witness certifies what it has verified | A successor that has not joined certifies a side branch, and a stayer skips to it | It signs nothing until it has joined |
| A floor stays | A rogue that forks gives one that no honest log reaches | It is replaced once both other seats hold a proof |
| A follower gives up its log after a proof | Each of the two takes the other for its leader, and both do | Only for a leader that it voted for |
| Two replicas that have lost data wait | Both stayers are wiped before a successor has heard from them, and all three pass for a first boot | A stayer without the move's mark has lost data |
| A stayer certifies a move once it has committed the mark | A rogue carries a side branch into the new roster, and fills the successor from it | The move names the mark by its hash |

Our first mend of the third row opened a hole of its own. It dropped the floor when a replica logged `Condemn`. But any prompt is a correct run, so a rogue could condemn an
honest seat and vote for a log that lacked what the two had committed. The model could not see that, since it knew who was guilty. A test of the real reference did.

## What the attacks on the code found

People who had written none of the code attacked it with tests that had to do harm, and the simulator and the lab's rogues did the same. No attack framed an honest server or had
an invented value accepted. Many did other harm. `docs/audit/traps.md` has the tests. Grouped by the rule that failed:

| Rule | How it was broken | What it now says |
|---|---|---|
| Two witnesses compare their records | Nine ways to have one record dropped first: by a skip, 260 restarts, a move, a restart of the witness, an admission made in advance, or showing one witness nothing for `grace` | A record is kept until every witness that it has had has matched it, or has been out of reach for `grace` |
| An outsider's certificate serves a witness that has been away | The code said "stalled", and a rogue can stall a witness at will | The other witness must be out of reach too |
| `Confirm` means that both witnesses have committed the write | A false feed marked positions as committed, and the true entries came later | What a feed said is dropped before a record grows in any other way |
| Two seats of three move the third | In a long partition the rogue joined each honest replica in replacing the other, and both sides confirmed writes | See below |
| A replica gives up its disk only if it can be refilled | Two old disks each counted on the other, and no copy was left | The peer must have joined, or be the one that showed this disk to be old |
| A nuisance is ignored | A leader kept its terms short, or had one honest replica blame the other, or held elections until no honest replica could stand | Waiting adds up over terms, only a term that a peer began counts against it, and elections on a long tail are bounded |
| The same | A leader left one follower out, which takes no deviation | The other follower takes over for a while. We first went by the left-out replica's requests for votes, but one below its floor sends none; it now goes by the replay |
| Firms get equal shares of a witness | That covered replay only. Seventy bytes could cost a thousand hashes, and 24 waiting signatures could hold 308 MiB | Each firm has one allowance for all reading and reordering, and its share counts whole frames |

**Keeping records costs a bound.** A rogue witness that stays in touch and never compares now makes an honest record grow, by 32 bytes an entry, until it is evicted. The alternative was
to have the witness that is behind act on nothing until it has passed the other's newest signature. That needs the signature and its age on disk, and a second rule for streams that begin after a farewell.
We took the shorter rule, since a rogue can already fill a disk with records.

**Rival moves.** Neither the model nor the simulator found this one: the model makes one move, and the simulator had never put a spare server on each side of a long partition.

| Option | What became of it |
|---|---|
| Consent to a move only while most firms are in reach | Dropped on paper. A partial partition defeats it. |
| Have most firms sign each move | Dropped on paper. Promises to two different moves would block both for good, and a firm has many servers that could each promise another. |
| Confirm nothing until the leaver has stored the move | It is usually dead. |
| **Or until one server of a fourth firm has** | Chosen. With a rogue among the three, that server is honest. The move does not wait for it, and it is usually the successor anyway. |

That was not the end of it. Two more rounds of attack found six more ways to harm, nearly all through rival moves or a seat that changes hands while a receipt waits:

- A witness that had left, or a second server of a firm that had already signed, could confirm. So could one honest replica alone, if the other was evicted, or if the signer's own firm had a witness exposed.
  The client now needs three firms, and does without one only if that is another firm than the signer's, and proven guilty.
- A rogue showed each honest replica only the move that removed it. Both gave up their logs, and no copy was left. A replica that has certified a rival now keeps its log.
- After rival moves, honest signers stayed suspected.

These mends were rules at the edges of one cause: two seats of three could move the third, and the pairs may overlap only in the rogue. So we changed that rule, and
a move now needs its arbiter before it takes effect ([third-signature.md](third-signature.md)).

## What it costs

Each version ran three times for 60 s, in turns, on a 32-core AMD EPYC virtual machine with nothing else to do. `bench` drives the Go client, not a gateway. Every answer is checked.
None was wrong and no operation failed. Each cell has the three runs in order of size. The later mends above are not in these figures.

`ledgerwatch-lab bench --servers 24 --shards 2000 --rate 40000 --duration 60s`

| | f721e62 | 2b8bd8b | Medians |
|---|---|---|---|
| Servers' processor time, µs an operation | 232, 237, 261 | 278, 279, 294 | +18% |
| Bytes to disk, an operation | 1,766, 1,775, 1,775 | 3,348, 3,351, 3,363 | +89% |
| Reads' median, ms | 24.9, 25.2, 26.2 | 27.0, 27.0, 27.8 | +7% |
| Reads' p99, ms | 36.4, 37.3, 40.9 | 41.0, 41.2, 42.9 | +10% |
| Writes' p99, ms | 34.6, 35.6, 39.5 | 39.5, 39.7, 41.2 | +12% |
| Slowest operation, ms | 66, 68, 88 | 68, 105, 145 | |
| `audit_ratio` | 0.042, 0.042, 0.043 | 0.053, 0.053, 0.054 | |
| `commitment_ratio` | 0.206 in all | 0.407, 0.408, 0.408 | |
| Audit lag, s | 2.4, 2.5, 2.5 | 3.9, 3.9, 4.0 | |
| Largest server, MiB | 507, 507, 522 | 421, 427, 434 | −16% |

The same through gateways, whose processor time is included: `compare -systems ledgerwatch -servers 24 -shards 2000 -rate 40000 -duration 60s`. In f721e62's worst run the host withheld processors.

| | f721e62 | 3699ebc | Medians |
|---|---|---|---|
| Processor time, µs an operation | 287, 292, 347 | 338, 341, 352 | +17% |
| Bytes to disk, an operation | 1,995, 1,998, 2,003 | 3,733, 3,756, 3,767 | +88% |
| Reads' p99, ms | 47.7, 47.9, 395 | 55.4, 55.6, 58.7 | +16% |
| Writes' p99, ms | 50.1, 50.2, 398 | 56.0, 56.3, 58.9 | +12% |

`ledgerwatch-lab bench --servers 8 --shards 64 --rate 6400 --duration 60s`

| | f721e62 | c2e1637 | Medians |
|---|---|---|---|
| Servers' processor time, µs an operation | 264, 274, 292 | 297, 302, 325 | +10% |
| Bytes to disk, an operation | 2,303, 2,308, 2,310 | 3,288, 3,293, 3,305 | +43% |
| Reads' p99, ms | 27.0, 27.4, 27.4 | 27.6, 27.6, 27.9 | +1% |
| `audit_ratio` | 0.043 in all | 0.051 in all | |
| `commitment_ratio` | 0.235 in all | 0.423 in all | |

The same with `--victim s1 --fault-at 20s --restart-after 10s`

| | f721e62 | 0bf603a |
|---|---|---|
| Failover, s | 0.65, 0.67, 0.72 | 0.64, 0.96, 1.03 |
| From the restart until it has joined every shard, s | 0.68, 0.82, 1.22 | 1.99, 2.05, 2.18 |
| `audit_ratio` | 0.135, 0.139, 0.150 | 0.110, 0.112, 0.114 |

So the audit stays under 10% in steady running. It does not in a run with an outage, and it did not before. Nor does it in a nearly idle union: 2,000 shards at 5,000 operations
a second gave 0.126, against 0.098, in one run each on a busy machine. `commitment_ratio` doubles because each reply now carries a second signature, with its path.

We had expected a tenth more processor time and a third more disk traffic, and guessed low on both. Disk traffic is the largest cost, and we have not yet broken it down. By design, a follower now logs the results that it signs, and a witness stores what it has verified in each batch.
