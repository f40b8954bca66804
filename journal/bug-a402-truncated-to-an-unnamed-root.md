# A402: an honest server admitted a loss after it had truncated

> **Current.**

A member keeps a receipt only now and then, so some checkpoints are named by none. It could truncate up to such a one. A challenge for an entry just after that then had no answer:
a replay must start from a root with a receipt, and the next such root was too young to excuse the server.

It now truncates only up to a checkpoint that a kept receipt names. `TestATruncatedLedgerIsNoLoss` showed the admission once, on a busy machine. We inferred this cause by reading; `TestCopyAgainstModel` holds the store to the rule.
