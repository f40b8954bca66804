# L49: a successor that a waiver had missed gave up confirmed writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** By going on from where [L42](bug-l42-waiver-ends-a-doubt.md)'s test stops. The shard waits for the successor, which alone has the confirmed write. The firms seat it beside a holder that has gone on without it.
It gave way to that one's log, and the write was lost.

**Cause.** A log that has gone on under a later waiver was taken for the better one. But its holders have been [in doubt](doubts.md) ever since, and have confirmed nothing.

**Fix.** For `grace`, such a successor gives way only to a log that has all its writes. Its error says what to do: seat it with two new servers.

**Cost.** Until the firms do so the shard confirms nothing. Since [W33](bug-w33-plain-reads-after-a-missed-move.md) the holders give way to that successor instead, and its rule outlasts `grace`.

**Tests.** `TestMissedSuccessorGivesWayToNoHoldersThatHaveNotStopped` and `TestSuccessorThatAWaiverHasMissedGivesWayToNobody`.
