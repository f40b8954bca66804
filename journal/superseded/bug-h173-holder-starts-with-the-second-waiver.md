# H173: a holder that started with the second waiver never gave way to the last copy

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It came with the fix of [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md).

**How it showed.** Found by a tester of that fix, on real processes and with no rogue. A shard had stopped for the last copy, and the firms signed the waiver that `status` named.
One holder was down just then, and was started with the new charter file. The shard had no leader from then on, and its confirmed write stayed out of reach. With the older file it recovered.

**Cause.** On learning of a waiver a holder notes the last version that it may have helped to confirm, unless it has been in doubt since the waiver before. That doubt was only in memory, and a start learns of the waiver first.
So the holder took its unconfirmed writes for ones that might be confirmed, and would not give them up.

**Fix** (`internal/server/lastcopy.go`). The disk says whether the holder has been held back since its last note. The batch that ends the doubt clears that, before anything is confirmed.

**Test.** `TestHolderThatStartsWithTheSecondWaiverGivesWayToTheLastCopy`. The run on real processes failed twice of twice before the fix, and passes with it.

**Cost.** One more byte in a row.

**Attacked.** Another tester read it, and ran the case again on real processes, with four firms and five, and with two holders that start on the new file.
