# Holding locks used up a firm's quota, and ended all its leases

> **Current.**

Found by an independent, model-run test: `renewals-use-up-the-quota`.

**How it showed.** With a quota of 1 MiB, a firm held 20 locks and wrote nothing else. After a minute its renewals were denied, all its locks were lost, and its other writes on that shard got 403.

**Cause.** Each renewal was a put, and each replaced version counts for the whole `history`. The quota denied the renewals, and allowed the deletes that end a lease.

**Mend.** From rules 6 on, [a renewal leaves no version](../renewals-without-versions.md), and the quota neither counts nor denies it.
Under rules 5 renewals still use the quota up, since their results cannot change (`TestUnderRules5ARenewalUsesNoQuota` is marked). But a gateway now tries a put before it ends a lease, and ends none while that is denied.

**Cost.** Under rules 5, a dead holder's lease stays while its firm is at its quota, unless it is revoked. Under rules 6 each other gateway of the firm asks about each lease once or twice a term.

**Tests.** `TestRenewalsLeaveNoVersionAndNeedNoQuota`, `TestUnderRules5ALeaseStandsStillWhileTheQuotaDeniesRenewals`, `TestALeaseIsStampedUntilItIsSealed`.
