# Notices of late renewals stayed for good

> **Current.** Fixed.

Found by `blackbox -only lease-cuts`, when CI drew it.

**How it showed.** After every lease had ended, a listing over HTTP still had a record under `ledgerwatch:leases/` for each gateway that had been cut off. The check took those for values that nobody had written.

**Cause.** [The mend of late renewals](bug-late-renewal-ends-at-another-gateway.md) has a gateway write a notice, and nothing deleted that.

**Fix.** A gateway that finds its firm with no lease deletes the notices that it has seen, each only if it is unchanged. No lease that they name is left then.
At first it waited for those deletes. An independent, model-run tester saw in the code that an overload could then keep it from following a new lease, so they now run beside that.
That change forgot a notice whose delete had failed. A gateway that goes on watching never lists it again, so it now keeps the notice and tries at its next batch, unless the delete was denied.
A firm with a quota keeps one empty record, its beacon, since that could not be written again at the quota.

**Test.** `TestNoRecordOfALateRenewalOutlastsTheFirmsLeases`, `TestANewLeaseIsFollowedWhileAnOldNoticeIsDeleted`, `TestANoticeIsDeletedAgainIfThatHasFailed`, and the scenario as it was.
