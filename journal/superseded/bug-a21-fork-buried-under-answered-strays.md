# A21: half of a fork was pushed out by other signatures

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: No [stray](strays.md) is dropped to make room, not even one that its server has answered for.

**How it showed.** While its witnesses were apart, a rogue signed a second branch for one of them, admitted losing that stream, and sent 12,000 more signatures in it. When the witnesses met there was no proof.

**Cause.** Strays that wait only for the other witness counted in no share. Beyond 4,096 the lowest were dropped.

**Fix.** Beyond 4,096 they stay in their sender's share, so that it is the flood that goes unread (`internal/witness/strays.go`).

**Test.** `TestForkIsNotBuriedUnderAnsweredSignatures`.

**Cost.** If the other witness compares nothing, an honest server that has answered for over 8,192 strays within `grace` is read only at a trickle, as during a long backfill. At 36,864 it is not read until they are compared, or `grace` has passed.

**Attacked since.** The flood was four times as long, came in a second stream and from a client too, and the witness lost power after each part. The fork was proven within 3 s of the meeting each time. Those tests are not kept.
