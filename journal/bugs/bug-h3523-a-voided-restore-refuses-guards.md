# H3523: a restore that was voided still had guards on versions refused

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to restores. It came with the fix of [W2743](bug-w2743-a-lost-keys-version.md).

**How it showed.** Returning members voided a signed restore, and nothing was lost. A guard on a new key's version then got 400.

**Cause.** The client went by the charter, which does not say whether a `recover` was used.

**Fix.** It heeds only restores up to the era in which it has read the key. If a later `recover` is used, the voided one counts again, as nothing then tells them apart.

**Test.** `TestVersionsAreComparedAfterARestoreThatWasVoided`.
