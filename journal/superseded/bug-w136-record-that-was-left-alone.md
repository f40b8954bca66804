# W136: a record that had been left alone undid a user's write after a restore

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed, but no longer in this way: the intents of [W137](bug-w137-imports-through-two-clients.md) have replaced the rule below. Its tests remain.

**How it showed.** Found by a tester of the fix of [W121](bug-w121-record-that-needed-no-write.md), on real processes.
The second of three exports was left alone, since users wrote its keys while its import was interrupted. The third was imported, and users wrote again.
After a restore from copies of two ages the series was imported again. It wrote the second record, and the third once more, in 29 keys of the 64 that had outlived the restore.

**Cause.** As in W121, the record's only trace was in the history that the restore took back. But the key had never had its value.

**Fix, cost and limit.** Those of [W135](bug-w135-older-record-after-an-unfinished-import.md). The third record's write follows the place, so the second is left alone.

**Test.** `TestImportsOfKeysThatComeAndGo`: "a record was left alone".

**Attacked** by another tester, on real processes. Through the same client none of 64 users' writes was undone. Through another 28 were, which is [W137](bug-w137-imports-through-two-clients.md).
