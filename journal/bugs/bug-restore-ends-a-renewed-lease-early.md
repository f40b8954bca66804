# A restore that kept a lease made it end early

> **Current.**

An independent, model-run test found this in the new renewals (`restore-ends-a-renewed-lease-early`). No release had it. A lease of 50 s ended 29 s after an answered renewal, so a lock could have two holders.

Under rules 6 a renewal is only a stamp. A restore set the stamp back, and left the lease's record as it was. A gateway that had not heard of the renewal kept its old count, and its seal then matched.

Each gateway now counts every whole term again once the leases' shard has a newer recovery. So a dead holder's lease can outlast a recovery by its term.

`TestALeaseIsCountedAfreshAfterARecovery` shows the rule, and the script passes.
