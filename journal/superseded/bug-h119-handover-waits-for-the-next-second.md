# H119: a server was switched off before it had been asked to hand over

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: [The rule for doubts](doubts.md) caused it. It has since been attacked in vain by [random histories](doubts.md#what-was-tried-against-it-in-vain), in which a fault follows an amendment by as little as 10 ms.

**How it showed.** `TestLongSeatsAreRefilled` failed about one run in six, with no rogue. A holder was evicted, and switched off 0.8 s after its seat had moved. Its successor then lost its disk, and that shard confirmed nothing more.

**The cause.** By the charter from before the eviction, the leaver is the arbiter of the new roster. So the move itself makes it a former. It has to hear the holders, and they have to ask it, and each asked only once a second.

**The fix.** For a second after any change of the charter, they ask every 100 ms (`hastenHandovers`). A server that dies sooner than that has still not handed over, which is [H66](bug-h66-silent-arbiter-after-a-lost-disk.md).

**Cost.** Up to ten more rounds of small frames after a change, while a handover is due.

**Test.** `TestFormerHandsOverWithinAMoment`.
