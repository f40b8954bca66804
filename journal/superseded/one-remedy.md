# One remedy for a stuck audit

> **Superseded** by [verify-then-act.md](verify-then-act.md): a stuck witness now asks for the feed or a segment, and challenges only as a last resort ([coming-back.md](coming-back.md)). The code that this describes is at f721e62.

## The problem

The compact feed works only while the witness has everything that it points to. Much can be missing: a piece of feed
lost with a connection, a message between the other two replicas, a state root that the witness skipped by snapshot,
or its whole replay after a restart. Each needs a way to go on, and every such way is code that a rogue will aim at.

## Options

Only the last was built.

- **Ask for the missing item alone.** The fewest bytes. But the item needs its sender's signature, the server needs
  random access to its log, and gaps, missing roots and restarts each still need something else.
- **Have the server buffer and resend its feed.** Covers gaps only, with memory that a slow witness controls.
- **Challenge for the full form, whatever the cause** (chosen; `internal/witness/fetch.go`). It depends on nothing
  that the witness holds, it must exist anyway for disputes, and it ends in a replica from which the feed can be
  followed again. The path that convicts is then also the path that every restart exercises.

The cost is bytes and processor time after a fault: a witness that was away audits that stretch in full form, as does
one that is cut off from the third replica for as long as that lasts. A third replica that is simply down costs
nothing, since nothing points to it.

One cause is avoided and not remedied. A message that came in a challenge, or from an exposed server, is one that the
other witness cannot point to, so the feed spells it out (5c1b82f). We did that to cut the audit traffic after an
exposure, and had the main cause wrong: the exposed server, which gets no feed, keeps challenging for full forms, and
must be answered. At 2,000 operations a second on 8 servers that still leaves audit at 70 to 125% of data.

Since f888fc1 the first option exists too, for one case. A follower whose acknowledgement waits for its replay asks the
leader to spell out what the feed points to. The full form remains the remedy if that fails. See [lost-logs.md](lost-logs.md).

Since 1b2e19c any stuck witness that still has its replay asks for that first, and since d684479 one that lacks the history goes by [stamps](stamps.md).
One remedy was simple, but too dear on a busy machine ([catching-up.md](catching-up.md)).

A witness has up to four such challenges before one server, and not one, so that catching up on hundreds of shards is
not bound by round trips. Only one of them at a time is relayed.

## What the log keeps for it

**Outputs are stored, though replay could make them.** By arithmetic that is half as many bytes again. In return the
log can be shown under any later rules version, and showing it does not depend on the code that is in dispute.

**A sender's signature is stored once for each parcel.** Written out with its Merkle path it is about 290 bytes, for an
entry of about 80. Entries point into a row of seals that is dropped by age. An idle shard's last segment would pin
those rows for ever, so each segment's first 16 messages do have theirs written out, and a quiet shard with more is
prompted to take a checkpoint.
