# K18: no quotas

> **Current.** Open.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** Any client can fill the disks, even one with no rights.

**Cause.** Nothing counts a firm's bytes, and a session stays for ever, even if its write was denied.

**Mend to try.** Count each firm's bytes and sessions in the state, and give writes a signed expiry.

**Test.** `TestDeniedWritesLeaveNothingForEver`, marked as expected to fail.
