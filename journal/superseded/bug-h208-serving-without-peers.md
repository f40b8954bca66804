# H208: `status` counted a shard as serving whose leader had lost both peers

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Not a bug. The guide now says what the figure means.

**How it showed.** A tester saw it on real processes, and left no script.

**What was tried.** Both peers were switched off, cut off, evicted or given empty disks; and one was switched off while the other rebooted or lost its disk.
Each time the leader stopped counting the shard within two seconds. A gateway shows figures that are up to three seconds old, which would explain what was seen.

One case lasts longer. If one peer is down, and the other answers pings but nothing else, an idle shard counts until a call fails. It sends nothing but pings, so its leader cannot know sooner.
A probe would not settle it, since a rogue could answer that too. `status` does name the peer that is down.

**Test.** `TestLeaderThatHasLostBothPeersSoonSaysThatItLeadsNothing`. No code was changed.
