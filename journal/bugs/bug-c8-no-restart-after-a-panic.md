# C8: systemd did not restart a member that panicked

> **Current.**

**How it showed.** Found by the review of fc58454. A server or gateway that panicked, or ran out of memory, stayed down.

**The cause.** The units did not restart after status 2, which is that of wrong settings. Go's runtime exits with it too.

**The fix.** The units restart after every failure. `GOTRACEBACK=crash` would have changed the status of a panic, but only for as long as nobody overrides the unit's environment.

**Test.** `TestBugSystemdDoesNotRestartAMemberThatPanics` compares a real panic's status with the units. The changed units have not been run under systemd.

**The cost.** A member with wrong settings is tried again every five seconds, as one with a missing key already was.
