# W44: two displaced streams vouched for each other

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A message counts for the rest of a displaced stream only if its sender's own stream was not displaced.

**How it showed.** In an attack on [H103](bug-h103-streams-that-a-witness-missed.md), though the rule is from [H22](bug-h22-true-receipts-given-up.md). Two firms restarted their servers, and kept the old processes running.
The new ones had a write confirmed. The old ones then gave a read that missed it, and the honest replica confirmed that read. Nobody was proven guilty.

**Cause.** A witness follows the rest of a displaced stream if the other replica's messages in it are in that one's verified log. But that log could itself have been extended in this way.
The two ended a segment after each message, and so showed the round, then its acknowledgement, and then the reply.

**Fix.** The message must be on the sender's present line, or have been verified before the witness followed any later stream of that sender's (`internal/witness/displaced.go`).

**Test.** `TestTwoDisplacedStreamsCannotVouchForEachOther`.

**Cost.** The second of those facts is kept only in memory. So true reads of a displaced stream are given up if the other replica has lost its disk too, and the witness has since restarted.

**Attacked since.** The witness lost power before the stale read, after it was shown the old streams, or both. The read was given up each time. Two firms can still have a stale read confirmed if one of them forks and the other confirms falsely, as [the threat model](../../docs/threat-model.md#every-limit) now says. Those tests are not kept.
