# H1503 and H1821: refusals just after an outage or a pause

> **Current.** Both are fixed.

**H1503.** When most shards have been stopped for seconds and come back, clients refuse most calls for about a second, also at shards that never stopped.
At 127,000 calls a second, 65,000 to 121,000 failed in that second. At 05762c7a it was 3,000 to 68,000, so [the new rule of admission](../refusing-at-once.md) has probably made it worse. All is normal 5 s after the start, which is no later than before.
`internal/lab/failures.sh calm 3 all-die 2 seven-start 15` shows it. Our guess is that the backlog fills the client's goroutine, whose entrance then takes that for an overload.

The cause was wider than that guess. Only a silence excused a queue, and servers that have just come back are slow, not silent, at all their shards. One refusal then had every call refused until the whole pile was gone.
[Demand now decides](../overload-is-demand.md), and it has not risen. The test is `TestNothingIsRefusedWhenManyStoppedShardsComeBack`: 1,200 calls failed before, and none does now.

**H1821.** After a pause of the client itself, only shards that had a call in the half second before are given time to drain. With 600 ms of quiet first, H1760's test failed 701 of 5,500 calls. A queue noted that it was empty only when a call came. It now does after a pause too, and so does the gate for transactions. The test is `TestAPauseIsExcusedAtAShardThatWasQuiet`.
