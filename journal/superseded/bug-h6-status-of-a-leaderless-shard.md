# H6: a shard had no leader, and the status named no remedy

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Every shard that has had no leader for half a minute is named, with a reason and a remedy.

**How it showed.** Found by the review of fc58454. Two disks were lost in turn, the second after the first had joined and before it was refilled. No log reached their floors, so nobody could be elected, which is right. The status listed no trouble.

**Cause.** The status knew a list of causes, all of them about replicas that could not join. A shard that stopped for any other was in no list.

**Fix.** Start from the symptom. Each replica reports since when it has had no leader that commits, and the cause that it can see, with "no majority" for all that it cannot explain. A gateway names the shard once half of the
holders that answer say so, so that one rogue of three can neither name a shard nor hide one. If no log reaches a replica's floor the shard counts as having lost data, and the waiver is printed.
The guide (`docs/operations.md`) has the reasons.

**What is left.** A rogue holder of a shard that really is stopped can choose the reason, but [not one that asks for a waiver](bug-a18-waiver-on-one-holders-word.md). No remedy that it can choose unseats anybody without an operator naming a server that is gone. A server lists 512 shards at most.

**Tests.** `TestStatusNamesAShardThatHasLostTwoDisksInTurn`, `TestStatusSaysWhyAShardHasNoLeader`, `TestAShardIsNamedAsLeaderlessByHalfOfItsHoldersThatAnswer`.

**Cost.** The `Status` frame has one more list.
