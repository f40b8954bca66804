# H5: a waiver did not restart a shard after a crash loop

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A verified log does not wait for a witness that a waiver has replaced.

**How it showed.** Found by the review of fc58454. One server was gone, and another was restarted over 256 times. The firms signed the waiver, and the shard did not serve.

**Cause.** The third server's verified log had a run for each restart, and was full. It would drop none before the server that was gone had compared it, or `grace` had passed.

**Fix.** A waiver forgets former witnesses. The present ones are still awaited.

**Tests.** `TestBugWaiverDoesNotRestartAShardAfterACrashLoop`. `TestShardGoesOnAfterACrashLoopOnceItsThirdReplicaIsBack` guards the case that needs no waiver.

**Cost.** A fork that only a comparison with the replaced server would have shown may go unproven.
