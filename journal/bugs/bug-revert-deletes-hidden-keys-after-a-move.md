# `revert` deleted keys that another union had hidden from its export

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `revert-deletes-hidden-keys-after-a-move`.

**How it showed.** A firm exported JSON lines while a rule hid some keys from it. The records moved to a union with no such rule. A revert to those lines deleted the hidden keys, with status 0.

**Cause.** [The earlier mend](bug-revert-deletes-hidden-keys.md) looked for the lines' possible readers in the present union's charter, whichever union they were from.

**Fix.** If the charter does not have the lines' union, any key may have been hidden, so only keys that the lines call deleted are deleted.

**Cost.** Such a revert leaves newer keys alone, and names them.

**Test.** `TestRevertDeletesNothingForTheLinesOfAnotherUnion`.
