# C607: a `recover` that came into force later ended the server

> **Current.** Fixed.

**How it showed.** A `recover` has a time over an hour ahead, and names a server that is no candidate for the shard. When it came into force, the first server that it names panicked.

**Cause.** The named servers got their places only when the charter or the epoch changed, though a `recover` comes and goes with the time.

**Fix.** The places are laid out again whenever that changes.

**Test.** `TestARecoverFromAWrongTimeZoneComesIntoForceLater`.
