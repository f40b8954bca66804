# `torn` and `missing` gave false reports

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its scripts are `torn-forgets-after-an-outage`, `torn-trusts-old-snapshots` and `missing-lists-every-credit`.

**How it showed.** After an outage longer than `history`, `torn` checked nothing. In a successor from old snapshots of disks, it passed over a lost delete. `missing` listed every credit to another firm, though nothing was lost.

**Cause.** `torn` went back by the term, though a newest version is kept for ever. It believed disks that called themselves whole. `missing` counted what it may not read as missing.

**Fix.** `torn` goes back as far as versions are kept. It takes every succession as one that may have lost writes, and so does the search for lost leases. `missing` counts unreadable keys apart, unless their shard has been restored.

**Cost.** With no `--since`, `torn` reads every key of every shard. After any succession it is unsure of transactions whose deletes found nothing.

**Test.** `TestASearchForTearsGoesBackBeyondTheTermOfHistories`, `TestOnlyALossyRecoveryPutsADeleteInDoubt`, whose whole successor now puts a delete in doubt, and `TestWritesThatAGatewayMayNotReadAreNotCalledMissing`.
