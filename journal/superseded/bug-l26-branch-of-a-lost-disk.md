# L26: a waiver lets a rogue bring back a branch that a lost disk helped to commit

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed with [L18](bug-l18-waiver-elects-a-fork.md).

**How it shows.** A rogue forks, and commits a side branch with one honest replica, in a later term. That replica loses its disk before it has compared with the other, so there is no proof. It is refilled from the true branch,
and writes are confirmed there. Under any later waiver the rogue starts from the side branch, which is elected, and both honest replicas give way.

**The cause.** A waiver lets a server start from any disk, and excuses giving way to whatever is elected. [L23](bug-l23-a-tail-wins-under-a-waiver.md) cuts only uncommitted tails, and [L24](bug-l24-lost-branch-again.md) needs a move.

**The fix.** A waiver alone excuses no giving way. [L18](bug-l18-waiver-elects-a-fork.md) has the rule, and its cost.

**Test.** `TestBranchThatALostDiskHelpedToCommitWinsNoElectionUnderAWaiver`.
