# H2544: a receipt could not be audited once its leader was drained

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After a drain or a new key, `audit` gave no verdict on a receipt that was seconds old. Once the old server was stopped, it saved an open challenge against that.

**Cause.** It asked only the receipt's first signer.

**Fix.** It asks each signer that has run the entry in turn, those that are still at home first. It challenges no server that the firms have retired.

**Test.** `TestAReceiptIsAuditedThoughItsLeaderHasBeenDrained`.
