# Stamps: not replaying what others have replayed

> **Superseded** by [verify-then-act.md](verify-then-act.md): certificates on checkpoints have replaced stamps. The code that this describes is at f721e62.

## The problem

A witness with an empty disk, or one that is about to take a seat, audits both its fellows' streams from the last release. Until it has, it acknowledges
nothing and the shard has two replicas. That is all of `retention`, in full form, which both sides replay at about 15 µs an entry each.

With two minutes retained, on busy two-core machines, an exposed server's seats took 11 to 22 s to move, and some over 30. Twice a second rogue was
exposed in the same shard meanwhile, and the shard stopped ([catching-up.md](catching-up.md)). By arithmetic, an hour at the intended load is 20 minutes of a core for each wiped server.

## Options

Only the last was built. The old way is the parent of d684479, and is still what a witness falls back on.

- **Make an entry cheaper.** The profile is flat: hashing, Raft, allocation and signatures have a fifth or so each. One pass in place of two (d45155a) was all that we found.
- **Audit the end first, and the past in the background.** The seat would fill sooner, but the work is the same, and the stream would be in doubt meanwhile. Doubt is where
  [most of our holes](agreement.md) have been.
- **Have the server keep the witness's prints.** No second audit at all, but 42 more bytes for every operation by arithmetic, which is most of the audit's traffic again.
- **Remember the verdict** (chosen). Whether a segment replays cleanly depends on its entries alone. So a resident signs each segment that it has replayed, and the
  server keeps that *stamp*. Whoever trusts the stamp only hashes the entries, and then treats them as it would a full form, so that joining, forks and founding need no new rules.

A witness trusts its own stamp, or those of two holders of other firms than the server's. One would let two firms hide a deviation. An exposed leaver's
counts, or the commonest move would gain nothing; its firm is then one of the three that it has always taken. An outside witness that stands in replays everything.

We send the entries, and not only their digests, which would be a quarter of the bytes. Digests do not say which entries are replies, checkpoints or openings.

## Figures

`docs/wipe.sh` wipes one of 8 servers after 40 s at 20,000 operations a second, while 5,000 a second go on. On an otherwise idle 32-core AMD EPYC virtual machine, old and new in turn.
The new commit has all of [catching-up.md](catching-up.md) as well.

| | e8a0f41 | 3af65aa |
|---|---|---|
| Recovered after, s | 7.7, 6.5, 7.0 | 3.7, 3.4, 3.4 |
| That server's processor time until then, s | 16.5, 14.2, 14.7 | 4.7, 4.6, 4.6 |
| Before the wipe: server µs an operation | 158, 133, 139 | 141, 133, 142 |
| Before the wipe: p99 of reads, ms | 33.8, 29.6, 30.3 | 30.3, 29.5, 30.5 |
| Before the wipe: `audit_ratio` | 0.0354, 0.0352, 0.0355 | 0.0356, 0.0353, 0.0350 |

Both times include fetching the records. No operation failed and no answer was wrong. We have not measured an hour of history.

## Saying that a stream was founded

In seed 1,001,809 at 4063920 a shard stood still for good. One replica was exposed, and another went back to a backup from before all that was retained. It had to skip
released history, which put the leader's stream in doubt, and it could agree only after taking that leader's snapshot. A [testimony](testimony.md#a-fourth-thing-that-a-disk-holds)
founds a stream only at the one hash that it names, and only a stream that continues another has one.

So a stamp also says whether its stream was founded before the segment began (23cad3c). A witness that reaches such a stamp of its own founds the stream again from there. It goes
by nobody else's, and a stamp names a hash, so it believes only what it once believed. That includes what it once took on trust with an empty disk.

A review found no way to misuse such a stamp, but one to get it wrongly. A testimony founded the stream from its beginning, even across a skip. A rogue could show a witness on an old disk an
invented beginning and a stream that continued it, then the true releases and the true end, and all was founded. That hole was older than stamps, and cfe4149 closes it.

## What it gives up

- A successor no longer gives a fourth look at what three colluders have hidden.
- A stamp stands for the senders' signatures too, which a witness that followed the feed never saw. It had the messages themselves.
- A request brings up to eight segments or about 2 MiB, and a witness has eight before each server. By arithmetic, a link of under 27 Mbit/s to each cannot bring those within
  `patience`, and the witness then falls back on full forms. We have not measured that.
- A server owes no stamped segment, and can be `patience` late with each. The deadline for an authenticator still holds.
