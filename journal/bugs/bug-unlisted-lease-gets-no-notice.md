# A gateway told nobody of a late renewal until it had listed that lease

> **Current.** Fixed.

A model-run tester found it by reading the mend of [late renewals](bug-late-renewal-ends-at-another-gateway.md).

**How it showed.** On real processes, one gateway granted a lease of 2 s. Its renewal reached another within 0.5 s, and waited there behind 32,000 renewals of leases that had ended. The first gateway ended the lease in three tries of three.
In one try where the second gateway already followed another lease, it lasted.

**Cause.** A gateway that knows of no lease lists them only every 5 s, and a notice named only leases that it knew.

**Mend.** A renewal makes such a gateway list the leases at once. Until it knows of one, it names every late renewal as if its lease had the shortest term. The lease then lasted in three tries of three, with waits of over 4 s. Those tries had two cores, and the first ones had one.

**What failed.** We first named every unknown lease, also while the gateway followed others. The lease still ended. We suspect that notices of 256 KB came too late, but did not measure that.

**Cost.** While a firm has no lease, each renewal of an ended one can cause a listing, one at a time.

**Test.** `TestALateRenewalOfAnUnlistedLeaseIsNamedInANotice`.
