# H9: each election threw a refill away

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. With one replica down, a leader kept stepping down while its only follower fetched a snapshot. Each new term started the fetch again, so the shard never served.

**The cause.** A fetch was abandoned whenever there was no offer of the present term.

**The fix.** It is abandoned only once the replica has caught up.

**Tests.** `TestBugEachElectionThrowsARefillAway`.

**The cost.** Staged records stay on the disk while the shard has no leader.
