# L85: a copy that a waiver left out was erased with the only copy of an acknowledged write

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Seeds 8126 and 13130 of the simulator, at c119155. In 13130 there was no rogue. The leader answered a client on one follower's acknowledgement, and lost its disk.
A waiver then left that follower out. Five seconds later it had erased its copy, which it should have [kept for `grace`](keeping-the-last-copy.md) so that the firms could still name it.
Who found it is not recorded.

**The cause.** It asked the holders only about the newest version that it had committed. A follower hears of a commit after the client does.

**The fix.** It also asks whether they have committed its last write, by that one's point in the Raft log, be it committed or only acknowledged there. A holder that has yet to fetch those prints says no.
This decides only whether the copy is kept. A successor of a missed move still hands over by versions alone, as what it has not committed was never confirmed.

**Test.** `TestCopyThatAWaiverPassesOverIsKeptForAWriteThatItHasOnlyAcknowledged`.

**Cost.** `HoldingAsk` and `Holding` have a field more, so the protocol is 4. A few more copies are kept, and [keep a seat away](bug-h90-passed-over-copy-keeps-a-seat-away.md): also those whose only
write beyond the shard's changed nothing, or was sent again and is in the shard's log at another point.

**Attacked since,** in vain, on real processes. The follower was killed as the client was answered, and the leader lost its disk. The follower kept its copy, and a second waiver brought the write back.
