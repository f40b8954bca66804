# W1: three empty disks served an empty shard

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: This also mends the part of L2 in which a waiver started a shard empty.

**How it showed.** Found by the review of fc58454. A shard's three servers started on empty directories, as when volumes are not mounted. Confirmed keys read as absent, and a create-if-absent succeeded a second time. A waiver that named three servers with no log did the same.

**The cause.** An empty disk was taken for a first boot.

**The fix.** A server neither stands for election with an empty log nor votes for one, unless its disk has a founder's mark for that shard (`internal/server/founding.go`). That holds for a campaign, for deposing a leader,
for a leader's `TakeOver` and for both kinds of vote, since a rogue could otherwise stand in the others' place. `ledgerwatch init` writes the marks, on a directory that has never been used.
A mark is deleted by the log's first entry, by a shown loss, and when its server has no seat. A backup has none.

`init --shard` marks a used directory for a shard of which it has no log. That mark counts only under a later waiver, so it takes two operators and the firms to give up a shard's records.

A flag of `serve` would stay in a unit, and an amendment stays in the charter. Either would be obeyed again after the next loss. The lab notes outside each disk that it has run `init`, and so never marks one that was wiped.

**Tests.** `TestBugThreeEmptyDisksServeAnEmptyShard`, `TestWaiverAloneStartsNoShardEmpty`, `TestRogueGetsNoEmptyLogElected`, `TestLostShardStartsAgainByTwoMarksAndALaterWaiver`, and `TestLostShardIsNamedAndStartsAgain` through the commands.

**The cost.** Founding has one more step. After three lost disks a shard waits for its operators. The disk has a new kind of row, and a `Status` lists its server's empty logs.
