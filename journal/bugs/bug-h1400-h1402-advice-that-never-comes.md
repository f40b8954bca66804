# H1400 and H1402: `status` waited for good for answers that nobody would give

> **Current.** Both are fixed.

Advice to `recover` [waits until the best disk has gleaned](bug-l1002-l1004-advice-that-loses-writes.md) from each server whose ledger goes further. That rule has no clock, so whatever prevents gleaning withholds the advice for good.

**H1400.** Three members were restored from backups, and caught up with each other. Each then reported that it was full, so the shard did not seem to lack its records, and nobody gleaned.
A tail of an earlier epoch on any but the best disk was enough. A member that is lost now counts as lacking the records, whatever it has caught up with.
Test: `TestThreeMembersOnBackupsGetAdvice`.

**H1402.** A [reserve](bug-h1283-every-candidate-down.md) filled, truncated its ledger and was replaced. Then two members lost their disks. The reserve had the last records and a stand-in had all entries since,
but the ledger is secret from a server with no place. The shard stood still with every write on running servers, and the only hint, `--gone`, would have lost them.
Such a server now shows a certified epoch in which it sat, and gets the ledger as a candidate would: only while two members lack the records.
Test: `TestAFormerReserveWithTheLastRecordsIsGivenTheLedger`.

**Rejected.** To count a refusal as an answer would advise losing those writes. To drain the reserve works too, but costs an amendment and a sound server.

**The limit.** A server of protocol 5 gives no stamps, so advice that rests on its answers waits until it is upgraded. `charter disks` says so.
