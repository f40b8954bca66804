# C1061: a consent outlived the process that gave it

> **Current.**

`TestAServerTakesOnlyTheSeatsThatFitInItsMemory` failed once on crowded cores, with 70 seats where 69 fit.

**The cause.** A server consents to a seat, and the fault passes with no new epoch. The members keep that consent until a new process of that server reports, but one with no part in the shard sends no report.
So after a restart they seated it without asking, while it had given the room to other shards. That test restarts its server with a lower limit, and a slow start leaves such consents behind.
The simulator shows this every time. That it caused the one real failure is inferred, as the real test did not fail again.

**The fix.** A member counts a consent only if it is from the process whose pings it hears. To store consents would have changed the disk's format, and still seated a process that is gone.

**Limit.** A successor that was already wished for when the server restarted can still seat it. That is open, and `TestASuccessorThatWasSignedSeatsNoServerWithoutRoom` is marked.
Holding back a proposal once its consenting process is known to be gone was tried, and changed nothing: in that test it leaves 2 ms after the restart, before anyone can know.
So only the server itself could give such a seat up. But closers keep their seats, so refusing would stop a shard whose other member has just failed, to save about 100 KiB. That was not built.

**Test.** `TestAConsentEndsWithTheProcessThatGaveIt`.
