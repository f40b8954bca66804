# L2831: a late stand-in filled over the last ledger of lost writes

> **Current.** Fixed.

**Found by** the simulator, on the trail of [L2830](bug-l2830-rival-branches-by-length.md). It is the rest of [L2244](bug-l2244-a-stand-in-that-returns-late.md).

**How it showed.** A former stand-in returned as a home server. It held writes that a restore from a longer branch, or a lying survivor, had left out. It fetched the records, erased those entries, and was never shown as frozen.

**Cause.** A copy with no records counted as proven whenever it wanted them.

**Fix.** A copy with a receipt of an earlier era must be proven, whether or not it has records.
That alone changed nothing: the server began its fill before it had heard of the era, and a fill that was under way turned to the newest root unchecked. Such a fill now waits for the proof too.

**Cost.** A stand-in that is merely old needs a `discard` in the same cases as [a copy with records](bug-h462-stale-copies-still-freeze.md).

**Tests.** `TestALateStandInDoesNotFillOverAShorterBranch` and `TestALateStandInFillsOnlyOverWhatWasKept`.
