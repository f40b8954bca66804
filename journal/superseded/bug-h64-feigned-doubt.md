# H64: a leader that feigned a doubt held up `Confirm`

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** A rogue leads, and says in its pings that it [may have forgotten a move](bug-l27-a-forgotten-move.md). It served and stayed trusted, but the two honest replicas confirmed none of its replies, and their status did not say why.

**Cause.** A peer's doubt was taken on its word, and only its word ended it.

**Fix.** Each follower [asks the arbiter itself](doubts.md), and names it in its status while it waits. A disk is lost between two streams, so an answer counts if the follower asked after it first heard the leader's present stream.
To claim another loss, a rogue must join again.

**Cost.** One more question to the arbiter for each peer's doubt. While the arbiter is down, a rogue can still do this, for `grace`.

**Test.** `TestLeaderThatFeignsADoubtHoldsUpNoReceipt`.
