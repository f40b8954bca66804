# Among 240 servers, a slow member can take seconds to replace

> **Current.** Open.

Found by a model-run load of ten minutes at [the full shape](../the-full-shape-with-dated-gets.md#ten-minutes-and-a-firms-death), which has the figures.

**How it showed.** The slowest calls grew to 3 to 5 s with no fault, and every gateway failed some calls after a firm's death.

**Cause.** A shard with a stand-in has only two full members. If one is slow, it keeps its seat until another server has the records. The stand-in first waits a time-out, and then fetches from the slow member too.
Besides, a leader is late to blame a follower that has a backlog, and can blame both followers at once. [replacing-a-slow-member.md](../replacing-a-slow-member.md) has the traces.

**Fix.** [A patch](../replacing-a-slow-member.patch) mends those, and helped at the full shape. It is not applied, since with it one seed of the simulator meets a stall of the union's time that nobody has explained.

**Tests.** `TestNoFillWaitsForTheSlowMember` and `TestAFollowerThatFallsEverFurtherBehindSoonGoes` are marked, and pass with the patch. `TestASlowMemberSoonGoesThoughTheOtherSourceIsBusy` is marked, and fails with it too.
