# L2025: `charter succeed` called a shard whole that lost writes

> **Current.** Fixed.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it showed.** The disk of a member that had been replaced took the warning away, and the successor lacked 50 of 50 later writes.

**Cause.** One member's tail counted as proof that its epoch was the last. But the other two can close an epoch without it.

**Fix.** A shard is whole only if the surviving disks of two members end in that epoch, since one of any two stays for the next. And the charter must have no `recover` that may have ended it.

**Cost.** With one disk left the command warns, even where nothing is lost.

**Tests.** `TestAReplacedMembersDiskMakesNoShardWhole` and `TestTwoDisksThatARecoverLeftBehindMakeNoShardWhole`. Two tests that demanded the old verdict were [replaced](../superseded/replaced-tests.md).
