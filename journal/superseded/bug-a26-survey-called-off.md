# A26: a rogue called off the survey that would have dated its lie

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A client asks the witnesses however silent a holder has been.

**How it showed.** A leader let a call time out, and said nothing more to that client, which then stayed idle for longer than `retention`. The leader answered the next call with a false result
[in released history](bug-a5-backdated-lie.md). Both witnesses were well, and it left no trace.

**Cause.** The client asked nobody how far the logs had come if any holder was silent or shunned. The liar could arrange the first by itself.

**Fix** (`internal/session/survey.go`). It asks about every holder neither of whose witnesses is shunned.

**Test.** `TestBackdatedResultLeavesATraceThoughItsSignerWasSilent`.

**Cost.** The first call after `retention` waits 100 ms for a holder that is down, even if the client knows that.

**Attacked since.** A rogue could outwait a survey that was nearly out of date: [A53](bug-a53-survey-nearly-out-of-date.md).
