# A second opinion for a witness with no records

> **Superseded** by [verify-then-act.md](verify-then-act.md): a witness with no records now starts at a certified checkpoint, and takes nothing on trust. The code that this describes is at f721e62.

## The problem

A witness that has lost its disk, or has just taken a seat, begins its audit where released history ends. A release names no hash, so the
checkpoint there is only the server's word. We took it on trust, since such a witness has no records to agree with ([agreement.md](agreement.md)).

We had written that down as a limit, and thought of it as two faults at once. It is not: every move of a seat makes such a witness. One rogue
need only wait for a move, restart from an invented disk, and offer its snapshot. The newcomer would install records that no client had signed and
then make a quorum with the rogue, and there would be no proof. `TestEmptyWitnessTakesNoInventedSnapshot` fails in all three of its cases if trust is given at once.

## Options

Only the last was built.

- **Have a release name a hash, and say whether the stream was founded.** We had called this the real cure. It changes the evidence format and both verifiers.
  It also does less than we thought: a stream that was not founded at its release, and has agreed since, would still need another way.
- **Go by [stamps](stamps.md) alone.** They say "founded" already. But a quiet shard retains no closed segment, and so no stamp.
- **Trust nothing, and have the third replica back the snapshot.** That needs the third's newest root to be the one that was offered, which a
  long fetch under load would seldom find. After a waiver there may be no third.
- **Ask the third replica** (chosen). It has audited the stream all along, and must be there anyway to give its voucher. It answers with the end of its audit,
  or that it has not founded the stream. The newcomer compares that authenticator like any other, so a fork between the two is proven as well.

Trust remains for when the third has no opinion. It abstains if it has not itself caught up since it started, or two empty replicas would wait for each other.
It is done without if it is shunned, if it is unreachable for four questions after its voucher, or if it leaves forty unanswered, which is ten seconds.
We count questions and not time, so that the asker's own pause is not taken for the other's silence.

## What it costs

- One round trip, beside an audit that takes many. A second more if the third fails just after its voucher.
- A rogue third can object falsely, and keep the newcomer from founding an honest leader until it backs the snapshot. It could always do as much by withholding its voucher.
- A third that was cut off for all of `grace` objects in good faith. If its fellow loses its disk before it has caught up, the shard waits.

## What a review found

| The attack | What it achieved | Now |
|---|---|---|
| Have the audit skip to an invented checkpoint that is empty but for an offer, agree with the empty witness, and then install | Invented records in a founded stream, whatever the third said | A replica with a snapshot to install does not agree |
| Put a reply that waits in such a checkpoint | Agreement did not look at it, if it was from the last root on. (Shown for `Replica.Within` only.) | Nor does one that owes a read from before a checkpoint |
| As the third, say that an honest stream agreed far beyond its end | The witness called none of its replies fresh, until that server restarted | The agreement is at or before the authenticator |
| Wait for one skip to be taken on trust, and skip again when the third is back | Trusted with no question | Each doubt is a new question |
| Lift the doubt for a moment after each question (reasoned only) | The answers were not counted, so the third seemed mute | They count |
| Be heard first with a thousand ancestors (reasoned only) | Each of them walked its ancestors at every tick | Only when a question could be due |

The first two are older than the opinion, and worked on any witness that had to skip.

## What is left

An empty replica still acts on appends that it has not audited, and cannot know that any entry was committed. So a rogue can give it a log that leaves out or
reorders what clients signed, and hope for it to be elected. The cure would be to hold a leader's appends, like its snapshots, until they are audited. We have not
built that: a leader that can only be founded by agreement must be able to bring its follower up to date, and each rule of that kind has cost us a deadlock.
