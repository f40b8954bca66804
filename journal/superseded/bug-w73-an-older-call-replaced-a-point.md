# W73: an older call's result made a client forget a lost write

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. A result that becomes the highest must be later in its leader's stream than the one that it replaces.

**How it showed.** In an attack on [W40](bug-w40-one-stream-vouched-for-a-shard.md). A rogue leader signed a write far ahead in its stream, and kept back a call that had begun before it.
Its follower's disk went back, and others' writes lifted the revision above the write's. The rogue then answered the old call, from an earlier position. The client read the old value ever after, and no proof existed.

**Cause.** A result had only to be later in the stream than what its call began after. That is enough to accept it. But as the highest it also took the write's place in the client's memory.

**Fix** (`internal/session/highwater.go`, `leadsOnTo`). A result with a higher revision is held against the highest itself. If its position is not later, the holders are asked.

**Test.** `TestAnOlderCallsResultHidesNoLoss`.

**Cost.** None with an honest leader whose replies are in order. No format has changed.

**Found by** a tester of the fix that is named above.

**Attacked since.** By reading only, which found no way round it. The outside check's `two-unseen`, `gateways` and `kill` held on real processes; they do not hold a reply back.
