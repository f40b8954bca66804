# H2760, H2761: one signer ended a receipt's audit

> **Current.** Fixed.

**Found by** an independent, model-run test of accountability.

**How it showed.** A get's receipt got no verdict once one signer had lost its disk (H2760). After a lossless `recover`, new receipts got none either (H2761). In both, another signer had the whole ledger.

**Cause.** [H2544](bug-h2544-audit-of-a-drained-leader.md) turned to another signer in only some cases. Each answer had to come from its own signer while that was at home, and a signer that seemed to withhold ended the turns.

**Fix.** Whatever one signer does not supply, the next is asked for. A signer is challenged only if the audited server cannot bear its answer out either.

**Cost.** A receipt's audit is clean though one signer withholds or is silent. `audit --server` still shows that.

**Tests.** `TestAGetsReceiptIsAuditedThoughOneSignerSuppliesNothing`, `TestAReceiptIsAuditedThoughItsFirstSignerWithholds`.
