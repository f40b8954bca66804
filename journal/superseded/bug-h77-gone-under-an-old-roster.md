# H77: a witness on an old roster had true reads given up

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** In `chaos --seed 2 --absence 5s`, on four cores. A witness started on an old disk, and at once told two clients that a leader's reads were gone. It heard of that leader's roster a tenth of a second later. The leader had lost nothing.

**Cause.** The client believed that a receipt was gone, though the verdict named an older roster than its own.

**Fix.** It passes over such a verdict, and asks for that witness's status, so that the two compare charters (`internal/session/reports.go`).

**Test.** `TestWitnessOnAnOldRosterHasNoReceiptGivenUp`, which rewrites a witness's verdicts. The cause was read from the logs of that run. With the fix that seed has passed, in one run on four cores in which 121 seats moved.

**Cost.** A receipt that is really gone waits until its witness knows the roster.
