# A Txn with a lease or a range passed a guard on a lost version

> **Current.**

An independent, model-run test found it, by the script `leased-txn-trusts-a-lost-version`.

**How it showed.** A restore lost a key at version 1, and another program created it again. An etcd Txn that demanded version 1 overwrote that record, if it also had a lease or a range.

**Cause.** For such a Txn the gateway judges the comparisons itself, and sends only "unchanged since I read it". So the client's rule on versions never saw the caller's comparison.

**Mend.** If a version is compared on a shard that has ever been recovered, the gateway reads the keys by a transaction that has the caller's own comparisons. The rule stays in package `comparing` alone, and every door passes through it.
The other shortcuts, which make one write of a Txn, take only comparisons of a revision or with 0.

**Not chosen.** Passing the comparison on in the commit. The gateway's own "unchanged" on the same key would count as the caller's comparison of its revision, and lift the doubt.

**Cost.** One more read for such a Txn, on such a shard.

**Test.** `TestATxnInStepsTrustsNoVersionThatARestoreMayHaveLost`.
