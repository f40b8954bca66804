# L53: an eviction, and an export, overlooked the versions that a leaver keeps

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It is what the fix of [L37](bug-l37-history-freed-with-the-old-copy.md) had left.

**How it showed.** `charter publish` let the firms evict a server that had the only copy of some versions. Nobody asks an evicted server, so they were lost. And an export ended a key's history early, where a client's `History` had all of it.

**The cause.** A holder says that it is whole once it has given up waiting for versions. No status said who lacks any, or who keeps them. An export asked only the holders.

**The fix.** A status lists both. The check (`client/ready.go`) refuses to evict a server that keeps versions of a shard, until two holders are whole and lack none.
If the holders have no earlier versions, an export asks the servers that have left and say that they keep some.

**Tests.** `TestNoAmendmentDoesWithoutANeededCopy`, `TestStatusesSayWhoKeepsVersionsAndWhoLacksThem`, `TestHistoryHasAVersionThatOnlyAFormerHolderKeeps`.

**The cost.** Two lists in `Status`. A gateway asks each retired server for its status once, and goes on while that keeps versions and answers. A rogue that says so falsely can delay each page of earlier versions that the holders lack by 3 s.
It can also make its own eviction need `--accept-possible-loss`, while another holder has a gap. A refilled replica has one for `history`, if any versions had expired.

**Where it stops.** A server that does not answer is taken to keep nothing.

**Attacked since.** That found [L76](bug-l76-eviction-loses-a-holders-versions.md).
