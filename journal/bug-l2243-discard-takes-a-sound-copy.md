# L2243: after an unused `recover` and a succession, `discard` deletes sound copies

> **Current.** Open. No mend has been tried yet.

**Found by** an independent, model-run test of the operator's tools, at 13fd760d.

**How it shows.** It is run by mistake between `adopt` and the start, and exits 0.

**Cause.** `Adopt` goes by the newest `recover`, used or not, and leaves the copy unproven. `Discard` takes any such copy.

**Test.** `TestNoAdoptedCopyThatIsSoundIsDiscarded`, which is marked as expected to fail.
