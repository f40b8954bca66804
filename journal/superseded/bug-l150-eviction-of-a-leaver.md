# L150: `publish` evicted a leaver that had the last honest copy

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A tester of the check for [L127](bug-l127-early-eviction-of-the-last-copy.md) found it, on real processes. C died, and its seat moved to D. Before D was filled, B lost its disk.
`publish` passed C's eviction on A's word alone. A's copy then went, as a rogue's could, and a confirmed write never came back. Without the eviction, `status` named a waiver that seated C and brought it back.

**Cause.** Two holders had to be sure of every confirmed write only if the server still had its seat, or a waiver had left it out. One that a move had replaced needed just one holder that said it was whole.

**Fix** (`unsureWithout` (`client/ready.go`)). The rule holds for every server that has ever held the shard.

**Test.** `TestNoAmendmentDoesWithoutANeededCopy`, for a leaver on one holder's word. The run on real processes is now refused.

**Cost.** To evict a former holder needs `--accept-possible-loss` while two holders of one of its shards are down, or have not caught up since a reboot, a lost disk or a move.

**Attacked** by another tester, by reading and on real processes. The eviction of a dead former holder was refused while two holders were paused, and passed with one paused.
