# H74: the advice after a missed move could not be followed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** With real processes, in a union of four. A waiver had missed a move, and the shard confirmed nothing. The successor's log advised a waiver beside two of the holders, which [ends no wait](bug-l49-missed-successor-gives-way.md).
The guide advised two new servers, which four servers do not have.

**Fix.** Such a server now logs that its writes may be confirmed, and that two holders on empty directories will do. So does the guide.

**Since then** `status` [names a waiver](bug-w33-plain-reads-after-a-missed-move.md) that needs no empty directory, and the log and the guide point to that.

**Test.** `TestMissedSuccessorRefillsTwoHoldersThatAreEmptied`.
