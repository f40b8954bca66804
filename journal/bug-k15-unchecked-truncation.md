# K15: unchecked truncation

> **Current.** Open.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** A server can shorten an audit by saying that it has truncated its ledger.

**Cause.** An auditor does not hold that word against `retention`.

**Mend to try.** Demand the clock of the first checkpoint that is supplied, as a challenge does.

**Test.** None has been written yet.
