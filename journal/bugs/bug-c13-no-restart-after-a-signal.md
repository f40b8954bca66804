# C13: systemd would not restart a member that a broken log had ended

> **Current.**

**How it showed.** `ledgerwatch serve`, writing to a standard error whose reader had gone, died of SIGPIPE, although it was started with that signal ignored, as systemd does. A hang-up ends a Go program too.

**Cause.** systemd takes an end by SIGHUP or SIGPIPE for a clean one, so the `Restart=on-failure` of [C8](bug-c8-no-restart-after-a-panic.md) starts nothing.

**Fix.** The units name both in `RestartForceExitStatus=`.

**Test.** `TestSystemdRestartsAMemberThatASignalEnds` reads the units. They have not been run under systemd.

**Cost.** None.
