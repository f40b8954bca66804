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

**The rule.** Each firm's first four servers are *timekeepers*, and share its one weight. Every server pings them all. The middle clock of those that are not silent is the union's time, if over half of all weight is within a second of it.
Otherwise a shard goes by the middle one of its members' clocks. No frame and no rule of the ledger changes.
A ping's delay makes the time seem earlier, but by no more than a message takes from a server that sees it sooner.

**What failed.** [The first version](bug-w2940-servers-disagree-on-the-time.md) took whichever servers were heard, and asked for no majority.
It also refused writes on a shard that was ahead of that time. That kept the order after clocks were set back, but turned every mistake about time into an outage of that length, and was taken out.

**Cost.** In a large union, each server pings up to 32 more twice a second, and a timekeeper pings all. That was not measured. Most firms' wrong clocks now move every shard, where it took that shard's members.

**Limits.** Revisions can be out of order while there is no such time, for as long as it has stepped back, and while a cut lets servers hear different wrong clocks. A rogue leader can still backdate by two seconds.
A shard with a member of 13fd760d goes by its earliest clock. Two shards that exchange nothing cannot be ordered without some such condition.

**Tests.** `TestRevisionsFollowRealTimeWhateverTheClocksShow`. `TestRevisionsKeepTheirOrderOnceMostClocksAreSetBack` is marked.
