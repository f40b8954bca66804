# H15b: a rogue had honest elections paused while the shard was idle

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A leader answers for a long tail that it does not commit, as it does for a call that it does not serve.

**How it showed.** Nobody called. A rogue left both others a long tail, let them elect one of themselves, ended that term before its first commit, and led for two seconds. After five minutes of that it stopped. The honest replicas,
who had reached each other throughout, had [paused their elections](bug-h15-kept-behind-never-votes.md) for 80 s. A longer attack bought a longer stop.

**Cause.** Sixteen elections were to be enough for such a peer to be ignored. But two seconds as leader cleared it, whether or not it committed. And only a relayed call had a leader replaced for doing nothing.

**Fix.** The time for which a follower holds a long tail counts against its leader, across terms, with that of relayed calls. After `patience` the leader is ignored.

**What is left.** A rogue can still run the pause up while the honest replicas cannot commit together. [H34](bug-h34-elections-spoilt-in-turn.md) was another way to it.

**Tests.** `TestRogueCannotHaveHonestElectionsPausedWhileAShardIsIdle`.

**Cost.** None. An honest leader commits a long tail in a few round trips.
