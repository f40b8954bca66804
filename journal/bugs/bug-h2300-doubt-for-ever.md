# H2300: a shard in doubt kept its locks for ever

> **Current.** Fixed. It came with [L2004's mend](bug-l2004-forgotten-overrules-committed.md), and was never released.

**Found by** the simulator's first runs that switch to rules 4 (`--payments --readers --newest-rules --seed 24`).

**How it showed.** After several recoveries a transaction stayed prepared, and no listing could be made.

**Cause.** A shard in doubt passed over the outcome of any shard for which a later `recover` had been signed. But that may never be used.

**Fix.** It passes over only the commit of a shard that it has since heard to have forgotten. Servers bring it all such words, and not only the first.

**Cost.** A few more receipts in one step.

**Test.** `TestAShardInDoubtBelievesOneWhoseRecoverWasNotUsed`.
