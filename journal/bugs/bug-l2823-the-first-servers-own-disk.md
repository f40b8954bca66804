# L2823: a late disk dropped the last trace of lost writes, if its server had begun the era

> **Current.** Fixed.

**Found by** [the sequences of disasters](../sequences-of-disasters.md), in 5 of 1,000.

**How it showed.** A shard was restored from one server's backup. That server's own disk then turned up, and set its acknowledged tail aside with no word.

**Cause.** The copy from which an era begins never freezes. It was told by its server's name.

**Fix.** It is told by the incarnation that the epoch names, which only that disk has.

**Cost.** The same backup, restored again, freezes if it has writes beyond the base.

**Test.** `TestTheFirstServersOwnDiskKeepsItsTailIfItComesTooLate`.
