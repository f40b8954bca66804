# A58: a false result that is held until its release leaves no trace

> **Current.** Open. It is what [A53](bug-a53-survey-nearly-out-of-date.md) has left. Nobody acts on that result.

**How it shows.** The rogue holds back its answer to a call until what it logged after the client's last survey is released. It then signs a false result there. It is suspected only for as long as it leaves the call unanswered.

**Cause.** A client can tell a backdated result only by what it had seen before it asked. A survey before every call would not do, as the rogue can take a position from after that.

**Why no fix is possible.** The client gets the same bytes as when the network delays a true result that lacks its second signature. `TestOldResultIsNotTakenForABackdatedOne` demands that this leaves no trace. See [A5](bug-a5-backdated-lie.md).

**Test.** `TestResultThatIsHeldUntilItsReleaseLeavesATrace`, which is expected to fail.
