# C1061: a consent outlived the process that gave it

> **Current.**

`TestAServerTakesOnlyTheSeatsThatFitInItsMemory` failed once on crowded cores, with 70 seats where 69 fit.

**The cause.** A server consents to a seat, and the fault passes with no new epoch. The members keep that consent until a new process of that server reports, but one with no part in the shard sends no report.
So after a restart they seated it without asking, while it had given the room to other shards. That test restarts its server with a lower limit, and a slow start leaves such consents behind.
The simulator shows this every time. That it caused the one real failure is inferred, as the real test did not fail again.

**The fix.** A member counts a consent only if it is from the process whose pings it hears. To store consents would have changed the disk's format, and still seated a process that is gone.

**A successor that was already signed** when the server restarted still names it, since nobody can call a signature back. Holding the proposal back was tried, and changed nothing: it leaves 2 ms after the restart, before anyone can know.
So the server gives that seat up itself. If it has no copy yet, and its disk or memory has no room, it fetches and says nothing, and the other two replace it.
If one of those is silent, lost or exposed, it takes part all the same, or the shard would need a `recover` to save about 100 KiB.

**Tests.** `TestAConsentEndsWithTheProcessThatGaveIt` and `TestASeatThatWasSignedBeforeARestartTakesNoRoom`. Both fill the disk, as the simulator has no limit on memory.
