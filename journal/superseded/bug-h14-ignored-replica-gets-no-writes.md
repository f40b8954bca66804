# H14: a replica that was ignored was sent no writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A peer that is ignored as a leader may still follow.

**How it showed.** Found by the review of fc58454. While a peer was ignored, for up to ten minutes, the shard had two copies and confirmed nothing. That happened to honest servers too.

**Cause.** Its acknowledgements were dropped with all else, so Raft sent it nothing.

**Fix.** They are heeded. A peer that has stood in vain is in a later term, and can follow only once the leader's has ended. It may end one every 45 s, or every 3 s on a shard that has had no call for 5 s.
That goes by calls and not by results, which a rogue could prevent. The other follower waits for that before it takes over on the peer's behalf.

**What is left.** A rogue that ends each term before it has committed anything confirms nothing: [P29](bug-p29-witness-that-confirms-nothing.md).

**Tests.** `TestBugIgnoredReplicaIsSentNoWrites`, `TestBugIgnoringACensorHoldsUpReceiptsOnAnIdleShard`, `TestIgnoredReplicaThatHasStoodInVainFollowsAgainUnderLoad`.

**Cost.** A rogue that is ignored can still cause an election that often.
