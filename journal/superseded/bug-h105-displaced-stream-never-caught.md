# H105: a witness fell far behind a displaced process

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: It follows as far as the third replica's verified log bears out, and fills a gap in that log at once.

**How it showed.** The black-box check's `zombie` gave up 288 true reads: all that a displaced process had answered on one shard in twenty seconds. The rogue ended that process, and its log, before one witness had followed it.

**The causes.** A segment of a displaced stream counts only if the third replica's messages in it are verified ([H22](bug-h22-true-receipts-given-up.md)).

1. A busy process's segment always ends with messages that are too new for that. So none of it counted, and after 30 s the reads would have been given up.
2. The witness had been cut off, and had skipped a part of the third's log. It put off filling that gap for 10 s, to wait for the rogue's log as well.

**The fix.** The witness takes the segment up to the last signature, brought by a client, before the first such message (`internal/witness/displaced.go`). A gap that a displaced stream waits for is filled first.

**Tests.** `TestDisplacedProcessIsFollowedThoughItIsNeverIdle`, `TestDisplacedProcessIsFollowedSoonAfterItsWitnessHasSkipped`.

**The cost.** Such a gap is filled with the other peer's messages inlined.

**What was left.** `zombie` ends its processes straight after the check's last calls, and their logs go with them. That is [H102](bug-h102-reads-of-a-lost-stream.md), for which the check makes no allowance here.

| Code | Runs that failed | Reads given up in those |
|---|---|---|
| 8738175, before H103 and this fix | 3 of 4 | 306 to 321 |
| With H103 | 6 of 9 | |
| With this fix | 9 of 9 | 2 to 11, and once 143 |
| With H102's sequels, [H112](bug-h112-replayed-reads-given-up.md) and [H113](bug-h113-steady-feed-hid-a-stall.md) | 0 of 8 | |

Those runs were under differing loads. The ones that we traced were requests for histories, made after the writes had stopped, and so a later read bears them out.
A run can still fail if its rogue drops reads whose keys are then written.
