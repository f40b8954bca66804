# H700: large reads through followers slowed everyone's writes

> **Current.** Fixed.

**Attack.** A client asks followers for values of 1 MiB, and reads nothing. After [H443](bug-h443-large-reads-through-a-follower.md), others' writes still took 146 ms, and not 5.

**The cause.** A follower bounded the bytes of the requests that it forwarded, and not those of their answers, which share a connection with the leader's entries.

**The fix.** A follower looks up each value's size, and a server asks for 33 MB a second for one firm, after a burst of 8. It sheds the rest. Writes then took 5.0 ms, in one run on four cores.
The bulk lane was not tried: the leader would still have loaded, hashed and sent every value.

**Limits.** A stand-in counts each read as 1 MiB, and so forwards only 32 a second; the other follower carries the rest.

**Values that grow.** A client could enlarge a value just after it was looked up, and be sent 256 MiB for nothing. Now its firm pays for what the answers brought, and a follower has at most eight of one client's reads of one key under way.
So a burst is at most eight times what was written meanwhile, and the pace holds over time. **Cost:** a client that cannot reach the leader reads a hot key more slowly.
Pacing at the leader was rejected: followers would complain of the delay, so a client could unseat it.

**Tests.** `TestLongAskingForMuchAndReadingNothing`, `TestAValueThatGrowsPassesNoFollowersPace`, `TestAFirmPaysForValuesThatHaveGrown`.
