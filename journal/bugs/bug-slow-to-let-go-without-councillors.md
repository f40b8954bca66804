# A busy gateway that has lost only the councillors is slow to let calls go

> **Current.** Open.

**Found by** [a trial of losing one gateway](../losing-a-gateway.md).

**How it shows.** Writes took 1.7 s to reach the other gateway, and some gets ran out of their 2 s. In simulated time, a busy client took 3.5 s to notice, where the aim is 1 s.

**Cause.** A client notices quickly only if all fall silent for a moment. A busy one keeps hearing servers, so it notices once it has lacked the time for 2.5 s.

**Fix.** None was tried.

**Test.** `TestABusyClientSoonKnowsThatItHasLostTheCouncillors` is marked.
