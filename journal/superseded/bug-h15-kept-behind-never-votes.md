# H15: a replica that was kept behind never voted for its honest peer again

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Elections on a long tail are slowed, and never barred.

**How it showed.** Found by the review of fc58454. A rogue leader kept one follower behind, and had the other stand in vain 64 times. It then stopped, and the two honest replicas never elected a leader.

**Cause.** The voter measured the candidate's log against its own commit index, counted requests that it refused, and after 64 heeded no more until a commit, which needed that very vote.

**Fix.** A request for a vote carries the candidate's commit index. Only a vote that is given, or an election that is won, counts. After every 16 there is a pause, of 10 s and then twice as long each time.

**What was tried.** A fixed allowance cannot work. A voter that sees its two peers end each other's terms cannot tell which is the rogue, so whatever it allows the rogue can be spent in the honest peer's name. Nor can a fixed rate: a
rogue would lengthen the tail without bound while one honest replica was away. With pauses that double, it gains under 400 entries from one replica in a year, and an honest peer waits no longer than the attack has lasted.

**Tests.** `TestBugReplicaThatIsKeptBehindNeverVotesForTheOtherAgain`, `TestElectionsThatFailOnALongTailBarNobodyForGood`, `TestAYearOfElectionsWithBothPeersLeavesATailThatAFollowerTakes`.

**Cost.** The rules changed: a `Vote` entry has a commit index.
