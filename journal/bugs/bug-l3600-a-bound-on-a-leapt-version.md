# L3600: a bound on a leapt version held for a lost key

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to restores, on real processes at 392ce936.

**How it showed.** A key's version leapt after one restore. A second, from an older backup, lost the key whole, and a put gave it version 1. A guard that the version be at most the leapt one then overwrote that put.

**Cause.** [W2743's check](bug-w2743-a-lost-keys-version.md) passed over every leapt number, as those never come again. That is true only of equality.

**Fix.** It now judges a bound of any size.

**Test.** `TestNoGuardHoldsOnTheVersionOfAKeyThatARestoreHasLostWhole`.
