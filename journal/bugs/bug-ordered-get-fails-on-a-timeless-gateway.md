# At a gateway without the time, a get that went through the ledger hung

> **Current.** Fixed.

**Found by** an independent, model-run test of [dated gets](../dated-gets.md) on real processes. Its script is `ordered-get-fails-on-a-timeless-gateway`. ead48d02 has the bug too.

**How it showed.** A gateway had lost only the councillors, and a member stalled for 0.3 s. Gets of old values then waited 10 s, and got 503.

**Cause.** Such a gateway can show no revision beyond its last earliest. A direct read's was lowered to that, but not that of a read which had fallen back to the ordered path.

**Fix.** The revision is lowered where both ways end.

The same test saw headers up to 444 ms too low around a jump of the time, when all machines lack it for a moment. A get with a header now waits as long as the councillors reply.

**Tests.** `TestAGatewayThatAloneHasLostTheCouncillorsReadsAnOldValueBesideAStall` and `TestAGetsHeaderHasEveryAnsweredPutThroughAJumpOfTheTime`.
