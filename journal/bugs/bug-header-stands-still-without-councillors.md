# Without the councillors, a gateway's headers stand still

> **Current.** Open.

**Found by** an independent, model-run test on real processes. Its script is `header-stands-still-without-councillors`.

**How it shows.** A gateway is cut off from the councillors alone. After 40 s a get's header was 38 s below that of an earlier get, and a read at it gave a replaced value. The get's own value is fresh.

**Cause.** No caller is told a revision that the union's time may not have passed, so such a gateway gives the last time that it knew.

| Weighed, and not built | Why not |
|---|---|
| Refuse the get | [Gets must go on without the councillors](bug-http-gets-stop-without-councillors.md) |
| Give the shard's clock, or count on by the gateway's timer | The union's time may have stopped, and a later write could then get a lower revision |

**Test.** `TestAGetsHeaderKeepsUpWithoutTheCouncillors` is marked.
