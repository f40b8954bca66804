# H8: every second write failed once a session was closed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A shard that refuses a write's session names the client's highest, and tells two writes of one number apart.

**How it showed.** Found by the review of fc58454. A gateway outlived more than eight other runs under its key, or started before its clock was set. Every second write then had an unknown outcome, thousands of times on each shard.

**Cause.** A shard keeps eight sessions for a client, and closes the lowest. It named the highest closed one, and the client went just above that. So the new session was still the lowest, and its own first write closed it.

**Fix.** The refusal names the client's highest session, open or closed, and the new one goes above it. No clock is involved.
Longer and longer strides by the client would have needed no new rule. But nine runs that share a key would then outbid each other until no number was left.

**Found beside it.** The table of sessions gave a stored result to any write with the same session and number. A client whose memory is rolled back, as with its machine's snapshot, uses numbers again, and had a write acknowledged that was never applied.
Each stored result now has eight bytes of its write's hash. Another write of that number is refused as expired, and the client starts a new session.

**Tests.** `TestBugEverySecondWriteFailsAfterASessionIsClosed` and `TestAWriteIsNotGivenTheResultOfAnotherWithItsNumber`.

**Cost.** The rules changed. A checkpoint grows by up to 64 KiB, and a write costs one more hash. The writes that are under way when a session is closed still have an unknown outcome.
