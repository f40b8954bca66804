# L3543: no version leapt if a restored era had no entry

> **Current.** Fixed, in rules 4.

**Found by** an independent, model-run test of the fix of [L3427](bug-l3427-a-guard-from-before-the-restore.md).

**How it showed.** A restore lost version 2 of a key. Its members crashed before the era's first entry, and a `recover` with a survivor followed. The next put got version 2 again, and a guard on the lost one overwrote it.

**Cause.** A ledger asked only whether the era that it entered had a base.

**Fix.** It asks that of every `recover` since its own era.

**Cost.** Versions also leap if a restore was signed and never used, and a `recover` with a survivor follows.

**Test.** `TestVersionsLeapThoughARestoredEraHadNoEntry`.
