# A lease that ended while a rule froze its key left the key for ever

> **Current.**

Found by an independent, model-run test: `frozen-prefix-leaves-a-lock-for-ever`.

**How it showed.** A lock's holder died while an amendment let nobody write the lock's prefix. After a second amendment had lifted that, nobody could take the lock.

**Cause.** The lease dropped such keys from its roll, and ended without them.

**Mend.** The roll keeps a frozen key. The lease is closed and its other keys are deleted, so callers see it as ended. Each later amendment has the gateways try again.
A put with the lease, and the search for orphans after a restore, had the same mistake.
We did not search the whole store after each change of the access rules, since that costs a read of every record.

**Cost.** Two small records stay for each such lease while the rule does. Its frozen keys are deleted at a later revision than the others.

**Test.** `TestALockEndsOnceTheAccessRulesLetItsKeyBeDeletedAgain`.
