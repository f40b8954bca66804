# L563, L564: ledger shown to outsiders

> **Current.** Open.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** A member that is cut off from both peers shows its ledger to any possible stand-in.

**Cause.** Such a member cannot tell a cut from a disaster, in which an old copy elsewhere needs the ledger.

**Mend to try.** Supply only servers that show a former seat.

**Test.** `TestAMemberThatIsCutOffShowsNoOutsiderTheLedger`, marked as expected to fail.
