# L3540: a take-over undid a newer import

> **Current.** Fixed. The fix of [H3361](bug-h3361-a-trial-blocks-a-move.md) caused it.

**Found by** an independent, model-run test of that fix.

**How it showed.** A second, newer trial created a key, and had a conflict on another. Older changes of the whole union then set that key back, and exited with 0.
They did so too if a third series had found the key the same.

**Cause.** A take-over went by how far the other bookmark had got. But a full import that has conflicts, or is interrupted, writes keys and leaves that alone. A [hold](bug-l3420-holding-a-series-back.md) was ignored too.

**Fix.** Before it writes, a full import of a prefix notes its newest revision in a second record. A take-over must be as new as that, the bookmark and its hold. A bookmark from before a restore allows none.

**Cost.** One more hidden record for each series with a prefix.

**Test.** `TestAMoveTakesNothingOverFromANewerImport`.
