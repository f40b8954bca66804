# `archive verify` blamed the archive of a key that had been replaced

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `verify-blames-a-rotated-key`.

**How it showed.** After a plain rotation of a server's key, the old key's honest archive was SHORT for good.

**Cause.** Vouches and homes were filed under a server's name, which the new key shares.

**Fix.** An archive owes only what the keys that have signed its files have vouched for, and is at home only where those are.

**Cost.** None.

**Test.** `TestAnArchiveOwesOnlyWhatItsOwnKeyHasVouchedFor`.
