# W185: after a restore, a comparison of `version` could hold for another value

> **Current.** Fixed under rules 4, and refused under earlier ones.

**Found by** an independent, model-run test of the documented limits, at 13fd760d.

**How it showed.** A guard on version 2 overwrote a value that its caller had never read.

**Cause.** The count went on from the restored record.

**Fix.** Under rules 4, a key that a `recover` with a base or a succession has brought back leaps at its next put, to the era's number times 2³², plus one. It is told by its entry's index, and not by a clock.

**Cost.** Such a key's `version` is no longer a count of its puts, even if the restore lost nothing. On a recovered shard, a get that follows a put of its key in one branch takes a further read.

**Earlier rules** fix the count, and a client cannot tell from which history a caller has its number. So it refuses, as invalid, every comparison with a version above 0 on a shard that a `recover` with a base has named, unless the key's revision is compared too. A write with an idempotency key hears "unknown" instead ([W3367](bug-w3367-a-repeat-called-invalid.md)).

At first the switch to rules 4 ended that refusal, and an independent, model-run review showed the guard holding again. So it lasts for good, [but for versions that have leapt](bug-l3427-a-guard-from-before-the-restore.md).

**Tests.** `TestNoVersionRepeatsAfterARestore`, `TestNoVersionIsComparedAfterARestoreUnderEarlierRules`.
