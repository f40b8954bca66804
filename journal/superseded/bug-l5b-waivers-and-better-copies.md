# L5b: a waiver went on from a worse copy than there was

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Two cases, with no rogue.

1. A volume is not mounted when a waiver arrives, and its server signs on the empty directory. Mounted again, the disk is shown to be old. It was given up for a shorter log, before any election.
2. As a seat moves, one stayer loses its disk and the other goes back to a backup. `status` named the waiver that keeps every seat, though the leaver had every write.

**The cause.** A log from before a waiver was given up for one of any length. And kept copies were looked for only if all three logs were empty.

**The fix.** A shorter log will do only once it has committed the waiver's enactment. A status lists the seats whose logs end before the last move. If each holder says that, or has no log,
`needed_amendment` gives the empty seats to the former holders that have copies. It still unseats no log.

**Tests.** `TestBestCopyThatReturnsJustAfterAWaiverIsKept`, `TestHolderSaysThatItsLogEndsBeforeTheLastMove`, `TestStatusNamesAWaiverThatSeatsThoseWhoHaveKeptACopy`.

**The cost.** The first case takes a second waiver. A status has one more list. A holder's disk that returns after the shard has gone on is still refilled, as the firms have accepted.
