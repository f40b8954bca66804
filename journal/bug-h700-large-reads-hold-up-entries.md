# H700: large reads through followers slowed everyone's writes

> **Current.**

**Attack.** A client asks followers for values of 1 MiB, and reads nothing. After [H443](bug-h443-large-reads-through-a-follower.md), others' writes still took 146 ms, and not 5.

**The cause.** A follower bounded the bytes of the requests that it forwarded, and not those of their answers, which share a connection with the leader's entries.

**The fix.** A follower looks up each value's size, and a server asks for 33 MB a second for one firm, after a burst of 8. It sheds the rest. Writes then took 5.0 ms, in one run on four cores.
The bulk lane was not tried: the leader would still have loaded, hashed and sent every value.

**Limits.** A stand-in counts each read as 1 MiB, and so forwards only 32 a second; the other follower carries the rest. A client that may write can enlarge a value just after it was looked up (`TestAValueThatGrowsPassesNoFollowersPace`).

**Tests.** `TestLongAskingForMuchAndReadingNothing`.
