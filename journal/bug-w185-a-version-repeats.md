# W185: after a restore, a comparison of `version` could hold for another value

> **Current.** Fixed under rules 4.

**Found by** an independent, model-run test of the documented limits, at 13fd760d.

**How it showed.** A guard on version 2 overwrote a value that its caller had never read.

**Cause.** The count went on from the restored record.

**Fix.** Under rules 4, a key that a `recover` with a base or a succession has brought back leaps at its next put, to the era's number times 2³², plus one. It is told by its entry's index, and not by a clock.

**Cost.** Such a key's `version` is no longer a count of its puts, even if the restore lost nothing. On a recovered shard, a get that follows a put of its key in one branch takes a further read.

**Left.** Earlier rules fix the count. A gateway cannot tell from which history a caller has its number, so it could only refuse every comparison of a version on that shard, for good.

**Tests.** `TestNoVersionRepeatsAfterARestore`. `TestNoVersionRepeatsAfterARestoreUnderEarlierRules` is marked.
