# H265: a leader that feigns a doubt after a waiver holds up `Confirm`

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is the price of the fix of [L171](bug-l171-leader-in-doubt-is-left-out.md), which lost confirmed writes. Found by its developer, in a test.

**How it shows.** Within `grace` of a shard's waiver, a rogue leads and says that it is in doubt. The shard serves, and none of that leader's results is confirmed. At other times [that costs a second](bug-h64-feigned-doubt.md).

**Why it stays.** The followers see the same if the leader is honest, and would not answer for those writes. The other fix that was tried stopped shards with no rogue. The rogue gains little, as it can hold up the same receipts [as a follower](bug-p29-witness-that-confirms-nothing.md).

**What to do.** Both followers name it in their logs, though `status` does not. Evict it.

**Test.** `TestLeaderThatFeignsADoubtAfterAWaiverHoldsUpNoReceipt`, which is expected to fail.
