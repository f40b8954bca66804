# L15: a confirmation from a disk that was since lost still counted

> **Current.**

**How it showed.** One honest replica confirmed a write and lost its disk. The other granted its new stream, and only then got the write and confirmed it. A rogue refilled the first without it.

**The cause.** The client added up two confirmations, of which one no longer had a copy behind it, and no grant named the write.

**The fix.** A witness confirms a reply that may be older than a peer's present stream only once that stream has committed it: rule 4 of [descent.md](descent.md).

**Tests.** `TestBugConfirmationFromALostDiskStillCounts`.

**The cost.** After a replica restarts, `Confirm` waits until the other witness has seen it catch up.
