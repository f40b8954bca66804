# A repeated `revert` claimed keys that were bad again

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its script is `revert-says-set-back`.

**How it showed.** A faulty program spoilt five keys again after a revert. The same command then said that it had set five keys back, and exited with 0.

**Cause.** Each write has an idempotency key, so the repeat was told the first outcome.

**Fix.** After its writes the command lists the prefix, and counts a change as done only if the key shows it.

**Cost.** One more listing.

**Test.** `TestARepeatedRevertNamesTheKeysThatAreBadAgain`.
