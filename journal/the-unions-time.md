# Every shard goes by the union's time

> **Current.**

A revision is a time, and each shard took it from its own three members. By the earliest of them, [one slow clock](bug-k4-stm-beside-a-slow-clock.md) put later writes before earlier ones.
By [the middle one](the-middle-clock.md), two slow or [two fast clocks](bug-w2621-two-fast-clocks.md) did. Our wrong guess was that the choice among the three mattered. Any rule fails that gives two shards different inputs.

| Option | Verdict |
|---|---|
| Answer a write once every shard's clock has passed it | It needs no clock. But each write then needs all 2,000 shards, and one that is stopped stops all |
| A gateway holds each answer by the spread of the clocks | Every write waits by the worst clock, which a rogue can feign |
| Take each revision from the council | No call may need the council |
| Every server takes the middle one of all firms' clocks | Taken |

The first three were weighed on paper.

**The rule.** Pings carry clocks already, and now each server pings some server of every firm. The middle one of each firm's clocks counts, and the middle one of those is the union's time.
All servers so get the same, even if every firm's clock is wrong in its own way. A ping's delay makes it seem earlier, but by no more than a message takes from a server that sees it sooner, so it reorders nothing that one caller can see.
A shard whose clock is over 100 ms past that time takes no writes. No frame and no rule of the ledger changes.

**Cost.** If most clocks are set back, or a `recover` is dated ahead, writes are refused for that long, as overload. They used to go on with revisions out of order. Gets go on, and leaders log the cause.
Most firms' fast clocks now take every shard ahead, where it took all three members'.

**Limits.** Servers disagree for up to half a second after the middle clock jumps, and while they hear different firms, most of them wrong. A rogue leader can still backdate by two seconds.
A shard with a member of 13fd760d goes by its earliest clock. Two shards that exchange nothing cannot be ordered without some such condition.

**Tests.** `TestRevisionsFollowRealTimeWhateverTheClocksShow`, `TestWritesWaitWhileAllClocksMakeUpForBeingSetBack`.
