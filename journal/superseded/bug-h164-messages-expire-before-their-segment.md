# H164: a server never caught up if each segment took over five seconds

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A developer found it in virtual time, while tracing [H118](bug-h118-slow-return-on-full-machines.md). A server returned to a shard that was being written, and each segment took six seconds to reach it.
A minute later it had not joined, and no receipt had been confirmed.

**Cause.** A witness that lacks the records can verify a message only by a segment. A message waited five seconds for that. So each segment came after the messages that it was asked for had been dropped, and the next was asked for newer ones.

**Fix.** While segments are being asked for, a message waits 15 s (`internal/witness/catchup.go`). A bare signature leaves the inbox after five seconds as before. Our first try kept those too, so that a flood left its sender unread for longer, and `TestForkIsNotBuriedUnderAnsweredSignatures` failed.

**Test.** `TestLongServerCatchesUpAlthoughEachSegmentTakesSixSeconds`.

**Cost.** A witness that is catching up keeps messages longer, within the same quota for each firm. It does not end H118, whose turns are as they were.

**Attacked since.** By reading only, which found nothing. A segment that takes over 15 s meets the same limit.
