# A sender with no right to write was shut out of consented transactions

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `consented-writes-are-counted-as-futile`.

**How it showed.** A firm that may only read sent puts to which another had consented. After 34 to 49 MiB on a shard, all its transactions ended as unknown.

**Cause.** [The bound on a client with no rights](bug-a-client-with-no-rights-fills-the-disks.md) looked only at the sender's own rights. No release had it.

**Fix.** A member does not count a step of the sender's own transaction, if that has a genuine, unexpired consent of an active client that may write.

**Cost.** Such a sender's consents are checked before the step is ordered. While one consent lasts, its holder can fill the ledger with copies of that transaction, as the consenter could with its own. Only a quota bounds that.

**Test.** `TestAClientThatMayWriteNothingSendsAllThatAnotherConsentsTo`.
