# The second design: nothing on one firm's word

## The problem

At f721e62 one rogue firm could do each of these, stay trusted, and leave no proof:

- erase a shard, by having an honest replica outvoted and then feeding it an empty log;
- plant records under an honest client's name, by offering a snapshot from a checkpoint that it had invented;
- stop a shard for good, with one message in term 2⁶¹−1;
- serve stale reads for minutes and undo confirmed writes, by running two processes under one key;
- have a write applied twice, by telling its client that the session had expired.

A review from outside found them, with tests. Our own simulator had not, because it skipped the history of any shard that was lied on, and
ended half of its runs in an excuse. Once it judged by outcomes it found a split brain and an erased write by itself ([oracle.md](oracle.md)).
[docs/traps.md](../docs/traps.md) has every attack, with the test that now holds it off.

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

The rules are R13, R14 and R16 to R19 in [architecture.md](../docs/architecture.md#the-rules).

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

The exhaustive search in [model/](../model/README.md) broke the rules as we had written them in six ways. Each is now a switch there.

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
