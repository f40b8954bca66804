# A rogue without the time stalled a shard for ten seconds

> **Current.** Two causes are mended. While all disks are very slow, such a stall can still last over ten seconds.

**Found by** `TestLongRogues/freeze-clock`, beside 31 other unions on one disk. It failed in both such runs, and in none of fifteen with few others. The cause below is that of the first.

**How it showed.** Nine calls of 2,223 ran out of their 10 s. In the other runs the longest call took 4.4 to 5.1 s.

**Cause,** by the servers' logs. The rogue came home as leader, and lost the lead after 4 s. It stayed on as a follower, and was complained of after 1.3 s more. The next epoch then took another 4 s.

**Traced** in the simulator, with five firms, 20 calls a second and that rogue as the home leader. With quick disks it gave the same 4.3 to 5.3 s. With syncs of random length, alike at all servers, it gave the long stalls too.
The guess that the honest members chose different line-ups was not borne out in the runs that were read. They showed three things:

1. One follower complained a moment before the other would have. So only the lead moved, and the rogue stopped the next epoch as a follower. **Mend:** a follower whose last entry had no time joins a complaint of the leader, once the clock is a second behind.
2. Gets go on without the time, so the shard counted as serving, and the followers complained of each other's stalls. With the leader accused too, no pair was left to close the epoch, for as long as the disks stalled. **Mend:** stalls are no ground against a member that is needed to replace one which is worse than slow.
3. The rogue cannot take an entry that it lacks, so as one of two closers it never signs. The other waits for two time-outs, which slow disks stretch to 3 s each. That wait is meant, and is left.

The longest call of each of 30 seeds, in seconds: the median, the worst, and how many were over 10. A call ends at 20.

| Mean sync | Before | Both mends |
|---|---|---|
| 4 ms | 5.1, 5.3, 0 | 4.4, 4.5, 0 |
| 100 ms | 6.5, 12.4, 2 | 5.0, 9.2, 0 |
| 200 ms | 12.0, 20, 18 | 8.6, 15.6, 7 |
| 300 ms | 15.8, 20, 27 | 12.8, 20, 23 |

The first mend alone made the second cause likelier: one seed at 100 ms went to 20 s. We also tried to give a returned server the lead only after an epoch in which it has vouched. By itself that took the medians to 4.5, 6.1, 10.6 and 15.8, but beside the two mends it gained next to nothing, and was dropped.
Which cause took the last 4 s of the real run is not known, as its logs were not found.

**Tests.** `TestALeaderWithoutTheTimeLosesItsSeatWithTheLead` and `TestFollowersWhoseDisksStallStillReplaceALeaderWithoutTheTime`.

`TestALeaderWithoutTheTimeStallsItsShardOnlyOnce` is marked. With quick disks the first stall took 4.4 s, and four more took 2.7 to 2.9 s each.
