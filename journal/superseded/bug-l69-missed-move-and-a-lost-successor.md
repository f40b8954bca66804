# L69, L73: after a waiver that had missed a move, too few were waited for

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** In tests of [the rule](doubts.md), with one rogue and one lost disk. A waiver misses a move, after which writes were confirmed, and leaves out the honest stayer.

- **L69.** The shard waited for the successor alone. That one had lost its disk, and so handed over at once. Writes were then confirmed on a log that lacked confirmed ones, while the stayer that had them was running.
- **L73.** Nor was anyone waited for whom that waiver had seated, although a second one had then left it out. That is just what the firms do when a server that they have named does not answer.

**Cause.** The rule counted on one server to have the writes, and on a seat to last.

**Fix.** Every holder of the missed roster is waited for, from whichever waiver first leaves it out. One whose log has gone on under a later waiver hands over at once. The first half came with [L46](bug-l46-waiver-leaves-out-the-signer.md).

**Cost.** After a waiver that has missed a move, any of those three that is dead holds up confirmations for `grace`.

**Test.** `TestShardWaitsForAStayerOfAMissedMove`.

**Attacked since,** in vain, by [random histories](doubts.md#what-was-tried-against-it-in-vain).
