# H13: a follower blamed its leader for its own absence

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A leader answers only for the time in which the follower was running, and following it.

**How it showed.** Found by the review of fc58454. A follower was cut off with a call to relay. On its return it ignored an honest leader for ten seconds, and nothing was confirmed.

**Cause.** All the time that the call had waited counted against the leader.

**Fix.** The clock of a relayed call stops while the follower has no leader, and for any pause of its own. To drop the calls instead would let a rogue shed them by falling silent for a moment.

**Tests.** `TestBugFollowerBlamesItsLeaderForItsOwnAbsence`, `TestFollowerDoesNotBlameItsLeaderForItsOwnPause`.

**Cost.** None.
