# A58: a false result that is held until its release left no trace

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. A result that no second firm has signed counts against its server, however late it comes.

**How it showed.** The rogue held back its answer to a call until what it logged after the client's last survey was released. It then signed a false result there. It was suspected only for as long as it left the call unanswered.
That is what [A53](bug-a53-survey-nearly-out-of-date.md) had left. Nobody acted on the result.

**Cause.** A client told a backdated result only by what it had seen before it asked, and the rogue can take a position from after that.

**Fix.** This was thought impossible, as the network might delay a true result that has lost its second signature. But a network cannot take that off. See [A5](bug-a5-backdated-lie.md#a-result-with-one-signature), which has the rule, its cost and its limits.

**Tests.** `TestResultThatIsHeldUntilItsReleaseLeavesATrace` and `TestResultThatIsHeldUntilItsCallHasEndedLeavesATrace`.

**Found by** a tester of the fix of A53.

**Attacked since.** With [A5](bug-a5-backdated-lie.md). No way was found to have an honest server suspected by it.
