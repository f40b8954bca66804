# Without the councillors, a gateway's headers stand still

> **Current.** Fixed for a gateway or a shard that alone has lost them. Open while both have.

**Found by** an independent, model-run test on real processes. Its script is `header-stands-still-without-councillors`.

**How it showed.** A gateway is cut off from the councillors alone. After 40 s a get's header was 38 s below that of an earlier get, and a read at it gave a replaced value. The get's own value was fresh.

**Cause.** No caller is told a revision that the union's time may not have passed, so such a gateway gave the last time that it knew.

**Fix.** The members' seals show whether they have the time. If so, a get that shows a header waits for the gateway to have it too, and is refused like a listing. Gets over HTTP, and `serializable` ones, [go on](bug-http-gets-stop-without-councillors.md).

An independent, model-run test of that fix found its mirror image, `header-stands-still-on-a-timeless-shard`: the gateway had the time, and only the shard's three members lacked it. Such a get now waits too.

**What is left.** While neither has the time, the header is the shard's clock, and the last writes may lie above it. [Dated gets](../dated-gets.md#what-is-left) says why no better one can be had.

**Tests.** `TestAGatewayThatAloneHasLostTheCouncillorsGivesNoOldHeader` and `TestAShardWithoutTheTimeServesGetsButGivesNoOldHeader`. `TestAGetsHeaderHasEveryAnsweredPutWhileTheCouncillorsAreAway` is marked.
