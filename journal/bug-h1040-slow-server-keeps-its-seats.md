# H1040: a slow server kept its seats, or came back for them

> **Current.**

**How it showed.** One of five servers was stopped for 150 ms of every 200. After 29 s it still set the p99. In the simulator, the leader of a union's only shard kept its seat for 100 s with a slow disk.

**The cause.** The only ground was lag, which is measured from an entry to a vouch, or from a vouch to a receipt. A leader's clients also wait before the entry, where no follower sees it.
And a server with no seat has no lag, so it was tried again whenever its marks lapsed.

**The mend.** Pings show both, seat or no seat: each says how long a sync takes, and the receiver sees when it is late. A server that is over 75 ms late for 7 s, and three times as late as any other firm's,
is complained of until it is prompt again. The comparison keeps overload from being a ground, and a rogue gains nothing that silence would not give it.

**Rejected.** Adding late pings to lag, which is forgotten over ten minutes: four short pauses would then cost a server all its seats (arithmetic).

**The limit.** Calls can fail for those 7 s, so `TestASlowServerIsReplacedAsSoonAsADeadOne` is expected to fail. Over a third of the servers that are about equally slow are left to lag: see [H1287](bug-h1287-two-slow-firms.md).

**Tests.** `TestAServerThatStuttersStaysOutUntilItIsWell`, `TestAServerWithASlowDiskStaysOutUntilItIsWell`, `TestAStallNowAndThenCostsNoSeat` and `TestAServerStuttersOnlyBesideFirmsThatDoNot`.
