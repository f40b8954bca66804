# C41: appends to a server that was away took its peers beyond `--memory-mib`

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed for large values. An unanswered append that cannot be challenged for yet is let go.

**How it showed.** Found by a tester of [C33](../bugs/bug-c33-one-firms-largest-frames.md), on real processes, with no rogue. Four servers shared two cores, and took 30 new values of 0.7 MB a second. One was paused for 45 s.
With `--memory-mib 384` another reached 391 MiB with 512 shards, and 434 with 768. With no fault the second union stayed at 205.

**Cause.** A leader keeps the first unanswered message to each follower of each shard, to challenge for it. But it makes one challenge of a server at a time. So all the others waited, each with the frame that its value came in.

**Fix** (`internal/server/unanswered.go`). If such a message is overdue, must wait, and has a value of over 4 KiB, it is forgotten. The next message is watched in its place.
In one more run with 768 shards the three peers reached 325 to 339 MiB, and the returning server 383.

**Test.** `TestAppendsToAServerThatIsAwayKeepNoValuesInMemory`.

**Cost.** The challenge in such a shard is for a later message, so it can come a little later.

**Limit.** A smaller value could still keep a large frame, until [C43](bug-c43-small-value-keeps-its-frame.md). And until [C42](bug-c42-limit-on-memory-ignores-seats.md) the lowest limit took no account of the shards: with 1,500 on each, servers had 318 MiB before any load.
Before this fix that load and fault took them to 536, and they answered almost nothing. That was not run again.

**Attacked since.** By reading only, which found no message that a rogue can now leave unchallenged for good: rounds and votes have no value, and are watched in its place.
