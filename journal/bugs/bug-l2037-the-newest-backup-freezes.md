# L2037: the newest backup froze, and a second restore lost more than it had to

> **Current.** Fixed.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it showed.** A first `recover` went on from Tuesday's backup. After a second disaster only Monday's and Wednesday's were left. Wednesday's froze, `status` had it discarded, and 50 of 50 writes that the first `recover` had kept were lost.

**Cause.** A frozen copy counted for nothing, though it may have the last records. No `recover` was advised until it was discarded.

**Fix.** A frozen copy is ranked like any other, unless a sound disk has come as far as the present era. Named first in a `recover`, it asks for consents and signs, and it thaws when that era begins.
A frozen member counts as one that cannot close its epoch. `status` tells nobody to discard a copy while its shard may need it.

| Option | Verdict |
|---|---|
| Move the copy aside, and fill a fresh one | A new format of the disk. The copy must still be moved back to be a base |
| Take the copy back to the earlier base | It keeps old states only for `retention`, so Wednesday's backup seldom has Tuesday's |
| Begin at the copy's own receipt | Taken. [Given-up writes return](bug-l1521-given-up-writes-return.md) |

**Test.** `TestASecondRestoreKeepsWhatTheFirstKept`.
