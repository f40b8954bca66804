# H1060: `audit` refused a transaction's receipt

> **Current.**

`blackbox -only kill` broke promise 56. An etcd put with a condition runs as a transaction, and the audit of its receipt said "the file is a receipt, not a receipt".

**The fix.** `AuditReceipt` replays each shard whose vote the receipt has, and returns the gravest verdict with the others beside it. It goes on after a shard that gives no verdict,
so that a silent server hides no lie in another. The other readers of receipts (`ledgerwatch-verify`, `verify.py`, `receipts` and `missing`) already took a transaction's.

**Test.** `TestAnAuditOfATransactionCoversEachShardAndExposesColludersInTheLast`.
