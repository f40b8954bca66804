# H1040: a slow server kept its seats, or came back for them

> **Partly superseded** by [slow-machines.md](../slow-machines.md): stalls are now counted.

**How it showed.** One of five servers was stopped for 150 ms of every 200. After 29 s it still set the p99. In the simulator, the leader of a union's only shard kept its seat for 100 s with a slow disk.

**The cause.** The only ground was lag, which is measured from an entry to a vouch, or from a vouch to a receipt. A leader's clients also wait before the entry, where no follower sees it.
And a server with no seat has no lag, so it was tried again whenever its marks lapsed.

**The mend.** Pings show both, seat or no seat: each says how long a sync takes, and the receiver sees when it is late. A server that is over 75 ms late for 7 s, and three times as late as any other firm's,
is complained of until it is prompt again. The comparison keeps overload from being a ground, and a rogue gains nothing that silence would not give it.

**Rejected.** Adding late pings to lag, which is forgotten over ten minutes: four short pauses would then cost a server all its seats (arithmetic).

**Sooner, if it is worse.** Calls failed for those 7 s, which were the same however late a server was. So each further ping that is too late now counts five times its lateness, of up to 200 ms, unless the receiver has paused too.
One of eight servers was stopped for 180 ms of every 220, under 10,000 calls a second on five cores of a crowded machine:

| | Seconds in which writes' p99 was over 0.5 s | Failed calls |
|---|--:|--:|
| Before, two runs | 8, 8 | 19,526 and 180 |
| After, two runs | 4, 4 | 0 and 0 |

No server was called slow in a firm's return to 1,500 shards, or beside a shard with 90 MB of puts a second, once each.

**Cost.** Three or four stalls of 300 ms within a few seconds now cost a server its seats, as one of 500 ms always did. Uneven machines were not measured.

**Tried.** A limit of 1.5 s for all took seats for a single stall of 300 ms. With 3 s, a peer that noticed later cost a second change of epoch.

**The limit.** In the simulator that server still keeps its seat for about 2.5 s, and one with a slow disk for the whole 7 s. So `TestASlowServerIsReplacedAsSoonAsADeadOne` is expected to fail. Over a third of the servers that are about equally slow are left to lag: see [H1287](bug-h1287-two-slow-firms.md).

**Tests.** `TestAServerThatMostlyStandsStillIsSoonReplaced`, `TestTwoStallsCostNoSeat`, `TestAServerThatStuttersStaysOutUntilItIsWell`, `TestAServerWithASlowDiskStaysOutUntilItIsWell`, `TestAStallNowAndThenCostsNoSeat` and `TestAServerStuttersOnlyBesideFirmsThatDoNot`.
