# H280: one holder can keep a leaver from freeing its copy

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open, and no fix is possible. It is the price of [L183](bug-l183-third-copy-erased-after-grace.md), and was found by the developer of that fix.

**How it shows.** A rogue holder never says that it has the records. A server that has left the shard then keeps its copy until that holder is replaced. It used to keep it for `grace`.

**Why there is no fix.** The leaver sees the same if that holder is honest, and was never filled. Its copy is then the third, and to erase it lets two lost disks lose a confirmed write.

**What it costs.** The disk that the copy had while its server held the seat, and three small frames every two seconds. The copy does not grow, and keeps no seat from coming back. Drain or evict that holder to free it.

**Test.** `TestOneHolderPinsALeaversCopyOnlyForGrace`, which demands that as before, and is now expected to fail. `TestLeaverListsItsLastWritesWhileOneHolderPinsItsCopy` has the part of it that still holds.
