# A53: a lie was backdated to just after an old survey

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Calls wait for a new survey once the last is three quarters of `retention` old.

**How it showed.** In an attack on [A26](bug-a26-survey-called-off.md). A client was idle for just under `retention`, and then called without waiting for a survey. The leader held its answer for two seconds, until what it had logged after the last survey was released.
It signed a false result there, which left no trace.

**Cause.** The survey had to be recent enough when the call began, and not when it was answered.

**Fix** (`internal/session/survey.go`). A quarter of `retention` is left for the answer.

**Test.** `TestBackdatedResultLeavesATraceJustBeforeASurveyIsOutOfDate`.

**Cost.** A call waits one round trip after a somewhat shorter pause.

**Limit.** An answer that is held for longer than that quarter, or until its call has ended, is not dated. It left no trace until the fix of [A58](bug-a58-result-held-until-its-release.md).

**Attacked since.** The suspicion that the test awaits is still there a minute later, so it is not just that of an unanswered call.
