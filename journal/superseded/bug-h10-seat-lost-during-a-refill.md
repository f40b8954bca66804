# H10: a server that lost a seat during its refill never led again

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A refill ends with its seat.

**How it showed.** Found by the review of fc58454. A stand-in was being refilled when the seat went home. Its pings said that it was recovering until it restarted, so it was handed the lead of no shard.

**Cause.** Only a blank opening ended a fetch, and a replica that had installed nothing had no log to give up.

**Fix.** `reseat` abandons the fetch, and what it has staged.

**Tests.** `TestBugSeatThatLeavesDuringARefillKeepsItsServerRecovering`.

**Cost.** None.
