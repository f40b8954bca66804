# With slow syncs, the pacer refused most of an ordinary firm's puts, and its leases ended

> **Current.** Mended. If only a server's followers are slow, it still tries a limit for under three seconds at a time.

**Found by** an independent, model-run test, with the script `slow-syncs-pace-a-firm-and-end-its-leases`. ead48d02 had no [pacer](../doors-and-shares.md#a-share-for-each-firm).

**How it showed.** One firm made 250 puts a second and renewed three leases. Four callers of another shared two keys. Once all syncs took 50 to 150 ms, 4,373 of the first firm's 5,000 puts were refused, and two leases ended. The other firm gained nothing.

**Causes.**

1. The pacer took any late entry for a flood's work. Slow syncs also multiply a firm's calls under way, so a modest rate looked like a flood.
2. A limit was lifted once it had been in vain at 20 reviews in a row. A review in which no entry ended reset that count, and with slow syncs many have none.
3. Renewals waited behind the firm's held calls.

**Mend,** in [pacing.go](../../internal/server/pacing/pacing.go).

1. While the server's syncs take 20 ms or more, twice the slowest of late is taken off each entry's time. A flood is still held back for the rest.
2. A review with no entry neither resets the count nor raises the limit. While entries stay late, each rest is twice as long as the last, from 10 s up to 80 s.
3. Ordered calls about lease records, but for grants, have a queue and a credit of their own. They are charged to the firm's other credit too, so a flood gains nothing by posing as renewals.

**What was tried for the first cause.** The last column is from a simulation in which a healthy pool of 8 to 24 callers grows to 300. Before, the other firm made all 96 of its payments there.

| Rule | The script's puts that failed, of 5,000 | The other firm's payments beside a flood, of 96 |
|---|--:|--:|
| No firm is held below its rate while entries were on time | 147 | Not run |
| The same, with a quarter more | 0 | 29 to 88 |
| Pacing only begins for a firm above that rate | Not run. In simulation a burst began it, and a put took 2.4 s | 96 |
| Take off the sync times that all three members report in their pings | 0 | 22 to 73 |
| **Take off the time of the server's own disk** | 0 | 96 |

The second fails because the strict limit must go below a healthy pool's rate. The fourth fails because a ping's figure includes the wait for the server's goroutine, so a flood excused itself.

**The script afterwards,** one run each. No put failed and no lease ended with syncs of about 30, 100 or 125 ms, or with only two of the four servers slow.
With 400 ms no lease ended, but 72% of the puts were refused. So they were in the control, where nobody waits for a lock, and 80% at ead48d02. That is not the pacer, and was not traced.

**Cost.** A flood that itself makes syncs slow is held back only for the delay beyond two of them. A flood that the least limit does not help is left alone for longer.

**A second tester** showed a limit that was never lifted on slow links, beside a waiting firm that sent bursts (the script `pacer-never-lifts-beside-a-bursty-firm`). Each burst raised the least limit, and its fall then reset the count.
The count now goes on once it has begun (`TestALimitThatDoesNotHelpIsLiftedThoughTheWaitingFirmSendsBursts`). One review with prompt entries still resets it, so with slow disks at half of the servers a limit can last as long as they do.

**Left.** The pacer knows nothing of a follower's disk or of the network, so `TestNobodyIsHeldBackAfterAStallOfTheDisks` stays marked. A firm whose renewals alone exceed its limit still has them wait.

**Tests.** `TestSlowSyncsHoldNoFirmBack` plays the script's puts on simulated servers. Without the mend 707 of 6,250 fail.
`TestNobodyIsHeldBackForTheServersOwnSlowSyncs`, `TestALimitThatDoesNotHelpIsLiftedAndTriedEverMoreRarely` and `TestARenewalPassesItsFirmsHeldCallsEvenIfThoseAreShed` show one cause each.
`TestAFloodIsHeldBackForTheDelayThatNoSlowSyncExplains` and `TestAFloodGainsNothingByPosingAsRenewals` guard the other side.
