# One firm's queue at its own key had the servers slow another firm to a sixth

> **Current.** Mended in part: after a stall of its followers' disks, a server can still slow a busy firm for about ten seconds. [Its own slow syncs no longer count](bug-slow-syncs-pace-a-firm-and-end-its-leases.md).

**Found by** an independent, model-run test of [pacing](../doors-and-shares.md#a-share-for-each-firm), with the script `a-queue-at-one-key-paces-another-firm`.

**How it showed.** One firm made 555 payments a second with 64 callers. Once another had 48 callers at a key of its own, that fell to 68 to 94.

**Causes.** A transaction's seniority included its oldest rival's wait in the client's own queue, so servers took any long queue for starvation.
And pacing began once a firm had 12 calls under way, by the entries of one tenth of a second. That pool has 10 to 12 at each server, and a slow sync multiplied the estimate.

**Mend.** Only the time since a rival got its place counts. Pacing needs 16 calls under way, on average over 0.4 s.

| Build, one run each | Its throughput beside the queue | Others' payments with a lock that fail beside a real flood |
|---|---|---|
| Only the first change | 45% | None |
| And 32 calls under way | 71%, with no pacing but two stalls of the disks | 61 of 96, simulated |
| And 20 or 24 | | 9 of 96, simulated |
| **And 16** | 87% | None simulated; 3% on real processes, where 4 and 7% did before |

The host withheld 2 to 9% of the processors.

**Left.** While entries took 200 ms, the healthy pool had up to 26 calls under way, and the other firm really did wait. That looks just like a flood, and the limit then stays while entries are at all slow.
To undo pacing would be worse: a flood then fails half of the others' payments, while this bug fails none.

**Tests.** `TestAWaitInTheClientsOwnQueueIsNotReportedAsStarvation` and `TestOneSlowSyncHoldsNobodyBack` fail without the mend. `TestNobodyIsHeldBackAfterAStallOfTheDisks` is marked, and shows the rest.
