# H85: a rogue's late answer kept quick replicas waiting

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A peer that has not been timed in the last 12 s counts as quick.

**How it showed.** In an attack on [H34b](bug-h34b-slow-replicas-keep-no-leader.md). Two followers had each timed a rogue at 3 s, and had never timed each other. The rogue then won a term every 8 s, and never led.
The shard had no leader for 41 s, where it had been 2 s.

**Cause.** The waits went by the quicker of the peers that had been timed, however long ago. Followers seldom ask each other anything. Each new term renewed the long wait, so they never asked.

**Fix.** The honest peer now counts as quick unless it has lately been timed (`internal/server/roundtrips.go`) as slow.

**Test.** `TestRogueThatHasAnsweredLateKeepsNoQuickReplicasWaiting`. It sets the old measures itself.

**Cost.** After a quiet spell, slow replicas begin with short waits, until their first answers have come.
