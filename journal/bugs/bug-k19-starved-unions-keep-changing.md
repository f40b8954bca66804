# K19: on starved cores, a union stayed down after its fault had gone

> **Current.** Open, with what is left of [H1501](bug-h1501-a-starved-union-stays-down.md). One cause is mended. Shards still go home slowly on a full core: see [H2110](bug-h2110-returning-server-rereads-receipts.md).

**Found by** [the check from outside](../promises-without-a-row.md).

**How it showed.** On two cores, one union was still changing epochs two minutes after its firms had returned. Later it showed only where idle shards nearly fill the cores.
Four servers with 1,000 shards and 100 puts a second took 85 to 92% of one core of a busy host. Two were frozen for 12 s. In one run all shards served again after 30 s, yet no put was answered in 45.

**Cause.** We timed each kind of frame at the servers, and each wait for a place.

- Every gateway asked each server for its status each second, whether or not the last ask had been answered.
- With two members away it asked for the remains too: the receipts of up to 640 shards. Such a status took a starved server 150 ms, and statuses took half of its time.
- A firm's clients get an eighth of that time. So each ask cost 1.2 s of the firm's share, and those that had piled up in the freeze hardly drained.
- Calls wait behind them on the same connection. And a server whose status is late counts as away, so its remains were asked for again.

**Fix.** The first row is the mend. The others take away work that grew with the queues.

| Change | What it gained |
|---|---|
| A server that is late with one status is asked for no other, until its connection ends or 10 s have passed | From 20 to 35 s after the thaw, 98%, 100% and 8% of the puts were answered, against 0%, 0%, 0% and 44% |
| A follower that pauses counts a complaint only from when its shard serves. Until then the withdrawal may be queued | That ground had moved about 250 shards in the run with 8%. |
| A member asks for a receipt only once that is a time-out late | A server got about 10 supplies in 5 s, against 400 to 700 |
| Stalled shards are asked about twice a second, together, and not at each tick | A server got about 70 polls in 5 s, against 240 |
| The council is polled at most twice in the time that an answer takes | With no fault the councillors took 5% of the core, against 9% |

Rows two to five were measured two or more at a time, each by its own count. In all, on a crowded host:

| Build | Runs | With 99% or more of those puts answered | With under half |
|---|--:|--:|--:|
| Before | 8 | 1 | 3 |
| **After** | 10 | 8 | 2 |
| With the rule on remains too, which was taken out | 6 | 6 | 0 |

**Left to try.** Asking for no remains while members are merely away, and no disk is lost or frozen. The two bad runs were not traced.

**Cost.** If an ask or a status is dropped and the connection lasts, that server seems out of reach for up to 7 s.

**Tried, and taken out.**

- Only eight shards going home at once while queues are long: within the noise, in four runs.
- A beat every 3 s while queues are long. After a restart 460 of 1,000 shards were home in 46 s, against 378, once each. Too much relies on a beat each second for so little.
- Asking for remains only in a `Poll`, or beside a frozen copy. During the freeze the gateways then took 10% of the core, against 26 to 31%. But a gateway's status drafts its `recover` from them, so it advised none after two disks were lost.
  The check from outside found that. The test is `TestAClientThatOnlyWatchesAsksForTheRemainsOfLostDisks`.
- Bearing that complaint for a time-out. A pause of its own makes a server forget how long its echoes have been owed, so that failed in 13 seeds of 20.
- Not stopping for a wish that has outlived its fault. A follower sees the complaint with the wish, so by reading that would hardly ever apply.

**Wrong guesses.** That going home and false complaints were the cause. And [that charging frames by wall time shuts nobody out](../going-home.md).

**Tests.** `TestAServerThatIsLateWithItsStatusIsAskedForNoOther`, `TestAComplaintWhoseWithdrawalIsQueuedCostsNoSeat`, `TestNoReceiptIsAskedForThatIsOnlyQueued`,
`TestStalledShardsAreAskedAboutInFewFrames` and `TestAnswersThatAreAllSlowHaveTheCouncilPolledSeldom`.
`TestAStarvedUnionSettlesAfterAPause` wants 2,000 shards on one core home within 30 s, and is expected to fail. It runs only with `LEDGERWATCH_STARVED=1`, as the outcome depends on that core's speed.

`TestOneCrashAmongFullServersCostsNoOtherItsSeats` is marked, and runs in simulated time. It shows what [7,500 seats on each server](../verdicts-on-settling.md#7500-seats-on-each-server) did, with 38 seats on servers that are 200 times as slow.
After one crash, 11 to 13 shards of 100 unseated a sound server at each of three seeds. With no crash none did. At five calls a second in place of three, they did so with no crash too.
