# H3145: a disk kept turning "not shown", so no `recover` was advised

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools, at 6e9c634d.

**How it showed.** Two empty members had filled from backups. For over a minute, `charter disks` found one or the other still catching up, in 5 runs of 6.

**Cause.** A server shows its disk once so many fetches in a row have failed. Each time that a backup showed it the same receipt again, that count began anew.

**Fix.** An answer with no news counts as a fetch in vain.

**Test.** `TestADiskThatGetsNoFurtherStaysShown`.
