# H101: a witness dropped its verified log before its clients could ask

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A client has 15 s to collect a confirmation, however short `retention` is, and however late the confirmation comes.

**How it showed.** Three runs of the black-box check, whose `retention` is 3 s, gave up 13 to 30 true reads each, on a machine that withheld a third of its time.
We stopped all their processes for up to 1.2 s at a time, and each of the three gave up reads again.

**The cause.** A witness dropped its verified log as it released it. A client reports a receipt after up to 2.4 s, and then every 1.5 s, so one stall or lost frame made it too late.
The same could happen with any `retention`, to a receipt whose confirmation had been held up until just before its release. [H37](bug-h37-dropped-before-it-was-confirmed.md) covered only those that were held up beyond it.

**The fix.** The verified log stays 15 to 30 s behind the release, if `retention` is under 15 s, or if something was still unconfirmed in the last 15 s before its release (`internal/witness/certify.go`).
The release, and so the truncation of the log itself, is not delayed. The check's allowance is gone.

**Tests.** `TestReadIsConfirmedThoughItsReportComesAfterTheRelease`, `TestReadIsConfirmedThoughThatIsPossibleOnlyJustBeforeItsRelease`. The three runs, stopped in the same way, give up no read.

**The cost.** 32 bytes of disk for each entry, for up to 30 s more.

**Attacked since.** The report came 5 and 12 s after the log was dropped, for a key that had changed, with and without a power cut at the witness. The read was confirmed. Those tests are not kept.
