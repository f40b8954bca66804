# H286: after plain waivers a shard confirmed nothing

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. The fix of [L200](bug-l200-report-for-another-log.md) caused it.

**How it showed.** Found by a tester of that fix, on real processes, with no lost disk and no rogue, in three runs of three. A server that a waiver had once named in vain became the arbiter. It waited for a former holder that had handed over long ago, and was switched off.

**Cause.** Its replica had enacted no waiver, so at every later one it forgot what it had been told, although it had no seat.

**Fix.** Only a server that has a seat just before or after a waiver forgets that. The finder's run now confirms.

**Test.** `TestServerWithNoSeatForgetsNobodysWordAtAWaiver`.

**Cost.** None.

**Attacked.** Its finder ran the case again, and it confirmed in three runs of three. No new case was run.
