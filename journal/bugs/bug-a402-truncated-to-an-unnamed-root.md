# A402: an honest server admitted a loss after it had truncated

> **Current.**

A member keeps a receipt only now and then, so some checkpoints are named by none. It could truncate up to such a one. A challenge for an entry just after that then had no answer:
a replay must start from a root with a receipt, and the next such root was too young to excuse the server.

It now truncates only up to a checkpoint that a kept receipt names. `TestATruncatedLedgerIsNoLoss` showed the admission once, on a busy machine. We inferred this cause by reading; `TestCopyAgainstModel` holds the store to the rule.

That mend had a slip. A checkpoint that had been passed over was not looked at again when a late receipt named it, so truncation waited for the next.
That did no harm, but failed the model's test once in some thousands of cases (`-rapid.seed=13380237562454154691`). Such a receipt now has the checkpoints looked at again.
