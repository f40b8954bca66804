# L3520: a successor dropped the tail of a disk that an unserved era had frozen

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to restores, at 7eda3a7b. The fix of [L3323](bug-l3323-a-proposal-that-cannot-be-recalled.md) had left it.

**How it showed.** A restore was held back beside a member's own disk, and then a successor was founded. It lacked 91 of 264 acknowledged puts, and `adopt` exited with 0.

**Cause.** A frozen copy's description had only its newest stored receipt.

**Fix.** It now has that epoch's tail and its ledger too. `charter succeed` uses those if the era never served, and `adopt` refuses a successor that lacks the tail.

**Test.** `TestASuccessorKeepsTheTailOfADiskThatAnUnservedEraHasFrozen`.
