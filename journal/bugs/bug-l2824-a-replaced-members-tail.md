# L2824: a replaced member dropped the writes that a restore had given up, with no word

> **Current.** Fixed.

**Found by** [the sequences of disasters](../sequences-of-disasters.md), in 4 of 1,000.

**How it showed.** The restore lacked the member's last writes, which is [L641](bug-l641-base-behind-the-disks.md). Its copy then went on without them, and was not reported.

**Cause.** Only a tail of the newest epoch that a server knew of could freeze its copy.

**Fix.** Any tail of its own that is still on its ledger does, unless the era begins from that copy.

**Cost.** A copy can freeze for a write that a later epoch had abandoned.

**Test.** `TestAReplacedMemberKeepsATailThatARestoreGivesUp`.
