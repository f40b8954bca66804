# A signed write applies at most once

> **Partly superseded** by [third-design.md](third-design.md): sessions stand, as [reference-sessions.md](reference-sessions.md) has remade them. Its mark then: Partly superseded by [verify-then-act.md](superseded/verify-then-act.md): a client now signs a write anew only after a waiver. The table of sessions stands.

## The problem

A client must be able to retry blindly, and a rogue must not be able to play an old signed write again, ever. The
table that ensures this is in every checkpoint, so it must be small as well as bounded. Several processes may share
one client key.

## Options

None but the last was built; the sizes are arithmetic.

- **A write expires some number of entries after an index that it names.** The table is then the last few thousand
  writes, tens of kilobytes in each checkpoint, and a client's first write to a shard needs a round trip to learn the index.
- **The last 128 timestamps of each client.** 12 KiB for eight clients, a narrow window on a hot shard, and two
  processes that pick the same timestamp lose a write silently.
- **Sessions with a low-water mark** (chosen; `replica/sessions.go`). Each write says below which number its session
  is done, so a session usually takes a few dozen bytes. To forget is to close a session, for good.

A session's number is the time in milliseconds with 20 random bits. The clock only saves a round trip: a client whose
number is closed is told the highest closed one, and moves above it. It signs the write anew only if no earlier copy
can be in a log; otherwise it reports that the outcome is unknown.

A client has eight sessions on a shard, and the whole table 8,192 items, beyond which the heaviest client loses its oldest.

A retry goes through the Raft log again, and is not answered from the table by the leader alone. That is slower, but
every successful reply then rests on a quorum, with no special case for the witness.

## After a waiver

A reviewer's test showed that a restore takes the table back too. A rogue kept a signed write from after the backup, and applied it again over one that was confirmed later, with no proof.
Any waiver can do the same. Three mends were weighed, and the last was built:

- Tell the firms to revoke every client's key in the same amendment. That is easily forgotten on a bad day.
- Refuse writes whose `time` is before the amendment. That trusts clients' clocks, on which nothing else depends.
- Number writes from the waiver's version times 2⁴⁰, as streams are numbered from it, and refuse lower numbers. It needs no clock and no new field. It costs five bytes a write on a shard that has had a waiver.

At first every such write ended as unknown. The rehearsal of a restore then failed, because a client that has not heard of the waiver numbers its first write too low, and so would any
client that starts from an old charter. Now the table is consulted first. If it shows that the write was never applied, the reply says so, and once that receipt is confirmed, the client sends the
write again under a new number. That is the only case in which a write is signed anew. Two signatures were not enough: a reviewer's rogue forked, had the write ended on one branch, and applied both copies on the other.

## What is left

Two processes with one key that start in the same millisecond have one chance in a million of sharing a session, and
would then be given each other's results. Keeping a few bytes of each write's digest in the table would close that.
