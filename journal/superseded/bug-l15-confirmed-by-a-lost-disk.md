# L15: a confirmation from a disk that was since lost still counted

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. One honest replica confirmed a write and lost its disk. The other granted its new stream, and only then got the write and confirmed it. A rogue refilled the first without it.

**The cause.** The client added up two confirmations, of which one no longer had a copy behind it, and no grant named the write.

**The fix.** A witness confirms a reply that may be older than a peer's present stream only once that stream has committed it: rule 4 of [descent.md](descent.md).

**Tests.** `TestBugConfirmationFromALostDiskStillCounts`.

**The cost.** After a replica restarts, `Confirm` waits until the other witness has seen it catch up.

## A way round the first fix

A reply that was logged after its server had heard of the peer's stream needs no wait. The witness took that from its replay, which runs ahead on an unsigned feed. So a rogue fed it a run that had heard of the stream,
and then signed another in which the write came first. The write was confirmed, and lost, and a false feed proves nothing.
A witness that gives up what a feed has said now forgets whom that had heard too. `TestUnsignedFeedMakesNoReplySeemNewerThanALostDisk` shows it. The cost is one more wait for the peer's commit after such a feed.
