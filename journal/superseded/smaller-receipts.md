# Fewer bytes beside each reply

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**Problem.** The second signature doubled `commitment_ratio`, to 0.41. The target is 0.35, and 0.05 for `audit_ratio`, which was 0.053. We counted the bytes
by kind, at f3fdf09, on four servers with 332 shards. Data is about 1,800 bytes an operation.

| Bytes an operation | Busy, with long batches | Batches of 1 ms |
|---|---|---|
| The follower's acknowledgement beside a reply | 415 | 342 |
| of which its path to the seal | 288 | 160 |
| Seals on parcels between servers | 58 | 270 |
| Clients' signatures on writes | 71 | 42 |
| Feeds, without their framing | 52 | 61 |
| Feeds, in number | 3.6 | 5.1 |
| Reports and marks | 8 | 22 |

So the two ends of the range have different causes. A busy server's parcels are large and their paths long. A server with time to spare sends a signature with nearly every message.

## What was done (5e65bda)

- **An acknowledgement leaves out what its reply implies**: the leader's stream and the root of results, 49 bytes. The client puts them back before it checks the signature, so
  a false one fails as before. A receipt is unchanged, and so is everything that is signed.
- **Paths share their upper siblings** with the last acknowledgement under the same seal, and results with the last of their batch.
- **A feed names its stream's number only if that differs from the last feed's**, and a parcel has a salt only if a feed uses it.

Side by side at 11,000 a second, `commitment_ratio` went from 0.365 to 0.283, and `audit_ratio` from 0.0465 to 0.0447. performance.md has the full runs.

## A saving that was wrong

An acknowledgement that repeated a root of results left out the hash of the log, since a follower gives one only if the two logs agree. But they agree on the branch that the
follower sees. A rogue that has forked can log the same acknowledgement on its other branch, and commit there whatever it likes. It then hands that to the other follower as a snapshot,
in place of a confirmed write (`TestAcknowledgementOfOneBranchCommitsNothingOnAnother`). The model never showed this, as its acknowledgements always repeat the log.

Every acknowledgement now names its log, for 32 bytes, and a leader counts none that names another. Counting one only if its root is that of a pending batch would cost nothing, and would not
do: two logs that differ in another key give the same results.

That was not enough: see [snapshots-after-forks.md](snapshots-after-forks.md).

## Not built

| Option | Why not |
|---|---|
| A signature for each parcel, with no tree above them | It saves about 100 bytes a parcel, and costs ten signatures a batch in place of one |
| Leaving out the hash before a message, which its witness can work out | The seal could then be checked only after the replay, on the server's one goroutine |
| Shorter hashes in paths | The signer is the adversary, so they must resist collisions |
| Naming incarnations once for each connection | About 50 bytes. Frames would no longer decode by themselves, and clients store them |

**Where nothing batches, 0.35 is out of reach.** By arithmetic, an operation then has four signatures, each with an incarnation and the hash before its entry. With the writes' share that is 600 bytes, or 0.33,
before any path. The batch interval now shrinks whenever processors are idle, so a roomy union buys its short waits with bytes as well.

Feeds name positions in full. Those take two bytes in a run of a minute, and four after two million entries. By arithmetic, that adds 0.01 to `audit_ratio` in a union that has run for days.
