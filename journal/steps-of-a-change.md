# What a change of epoch and a firm's return wait for

> **Current.**

A build that logs each step ran on one machine, and then [at the full shape](full-shape.md): 240 servers on 24 machines, and 127,000 calls a second from eight Go clients. Every figure is of one run. No answer was wrong.

## Half of a change is the council

| Median ms, with eight servers and 666 shards on six busy cores | To signing | To proposing | To the new epoch | To the base | To serving |
|---|--:|--:|--:|--:|--:|
| A planned stop, 250 shards | 47 | 22 | 212 | 62 | 38 |
| Going home, 20 at a time | 26 | 9 | 173 | 24 | 19 |

Every burst took two blocks of about 90 ms, because the first began with the first proposal. The proposer now waits for a lull of 15 ms, and for at most 60.
That machine was too noisy to show a gain. So `internal/lab/failures.sh calm 3 restart-next 12` ran on 32 cores, four times in turns, with only this change between the two:

| | Without | With |
|---|---|---|
| Core-seconds that the host withheld | 137; 53; 24; 1 | 134; 2; 8; 1 |
| The longest wait as a firm stops, ms | over 5,000; 1,015; 589; 622 | 2,490; 507; 557; 475 |
| Calls refused | 171,325; 0; 0; 0 | 538; 0; 0; 0 |

Only the last pair is both calm and alike.

## H1500: a slow machine cost the wrong server its seat

With no fault at all, the full shape changed 30 epochs a second, and one shard changed 19 times in 100 s. One machine of the 24 was slower than the rest.
Its leader complained of it, which only moved the lead. The new leader found it bearable, as each server goes by its own median. So the old leader complained of late receipts, and lost its own seat. The slow server kept its seat throughout.

Now a leader is allowed twice a follower's delay. And a member that has begun to see a server lag joins in when another complains of it.
We delayed one machine's packets by 50 ms. Before, its shards changed 2,980 epochs in 80 s, and took two steps or more to replace it. Afterwards they changed 1,510 in 110 s, and took one. The loads of the two runs began at different times.
What is left is the design's own retries, after 4, 8, 16 s and so on.

Test: `TestALeaderIsAllowedTwiceTheDelayOfAFollower`.

## H1287: a return fills the machines of its sources

| | First run | With H1500 mended, and fetches that give way |
|---|---|---|
| The firm dies | Calls waited up to 10 s, and 369 failed | Calls waited 1.05 s, and none failed |
| Epochs in its five minutes away, beyond the first 750 | 3,700 | 60 |
| Calls that failed in those, of 38 million | 9,300 | 2,500 |
| After its return | Home in 65 s; 94,000 failed | Home in about 90 s; 78,000 failed |

The slow machine was less slow in the second run, so the first three rows do not measure the mend. They do suggest that the long pause at a death came from that churn.

A source spends a third more of its time while it supplies, since each small entry and each value takes a look-up and a read of the device. Its machine's idle time fell from about 25% to under 10%, and then shards that the returning firm had no part in stalled too.

**Giving way did not help, and was taken out.** A returning server halved its rate for each 10 ms by which two firms' pings were later than 50 ms, down to 1.2 MB/s, which is twice what its shards write. It stayed near that floor, and the sources were as full as before.
With less it would hardly catch up. To make supplying cheaper is what is left to try: `disk.GetAll` could read a stretch's entries together.

**Running before fetching.** A returning server took entries faster than it ran them, so they fell out of its caches, and were read and verified again. It now runs what it has first.
After 90 s away at the intended load, running fell from 42% of its profile to 30%. It was home after 8 s either way.

## Two clocked tests that failed on a crowded machine

With over 130 runnable processes on 32 cores, one call of `TestLongRogues/heavy-offers` timed out. Four runs each of that seed on less crowded cores gave longest waits of 0.7 to 1.9 s, against 0.6 to 2.0 s at 05762c7a.
On two cores of that machine, the proof of `TestRogues/lie-then-wipe` reached every gateway after 6 s, where the test allows 5. Neither test was changed.
