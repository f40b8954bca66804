# H64: a leader that feigns a doubt holds up `Confirm`

> **Current.** Open. Nothing is lost.

**How it shows.** A rogue leads, and says in its pings that it [may have forgotten a move](bug-l27-a-forgotten-move.md). It serves and stays trusted, but the two honest replicas confirm none of its replies, and their status does not say why.

A rogue could [already hold up `Confirm`](bug-p29-witness-that-confirms-nothing.md), as a follower. What is new is that the two that seem to withhold are honest. The firms could evict the wrong server.

**Cause.** A peer's doubt is taken on its word, and only its word ends it.

**Left to try.** Each follower asks the arbiter itself, and names the leader in its status while it waits. The answer must be shown to be newer than the leader's loss, and a rogue can claim a new loss with each ping.

**Meanwhile.** If neither follower confirms and no status names an arbiter, suspect the leader.

**Test.** `TestLeaderThatFeignsADoubtHoldsUpNoReceipt`, which is expected to fail.
