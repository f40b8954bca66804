# K11: claim on an invented ledger

> **Current.** Open.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** A false listing or watch that names an invented ledger or root is not proven.

**Cause.** A witness drops a claim whose ledger it lacks.

**Mend to try.** Let a claim bind its point and root as a vouch does.

**Test.** `TestAFalseClaimOnAnInventedLedgerIsProven`, marked as expected to fail.
