# L2340: `put KEY -` replaced a record with a dash

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors, as a suspicion.

**How it showed.** `ledgerwatch put KEY - < file` stored "-", with status 0.

**Cause.** A dash means standard input to `txn` and `import`. `put` took it as the value.

**Fix.** It is refused, as either meaning would silently change some script's record. **Cost:** a dash must come by standard input.

**Test.** `TestPutStoresNoDashByAccident`.
