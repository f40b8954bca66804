# `salvage show` listed refused payments like those that were made

> **Current.** Fixed.

**Found by** an independent, model-run test at ead48d02. It had no script.

**How it showed.** By reading. The list has both branches of every transaction in the ledger, with no outcome. A person who repeated its adds could make a payment that had been refused.

**Cause.** A file has the requests, and only each key's newest version.

**Fix.** A transaction's write that no record shows is marked as one that may not have applied. `--json` has `applied`.

**Cost.** An add that a later one has followed gets the mark too, since the file has no outcomes.

**Test.** `TestASalvagedPaymentIsNotShownAsMadeUnlessARecordShowsIt`.
