# W3160: `charter disks` said that writes may return, though none had been given up

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to restores, beside L3021.

**How it showed.** An empty `recover` waited for a backup of an earlier era. The advice to restore from that had the warning.

**Cause.** It counted the waiting `recover` as used.

**Fix.** It goes by the charter as of the shard's present era.

**Test.** `TestNoWritesAreSaidToReturnFromARecoverThatWaits`.
