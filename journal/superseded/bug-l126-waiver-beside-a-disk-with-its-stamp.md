# L126: a waiver leaves out the last honest copy, beside a disk that has gone back with its stamp

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was what remained of [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md), and was found by the developer of that fix.

**How it showed.** As L96, but B goes back to an image of its disk while its machine stays up. Nothing has changed its [stamp](doubts.md) since the image was made. The shard confirmed reads that missed a confirmed write, without waiting for C.

**Cause.** B took that for a crash of its process, and said that it had lost nothing.

**What does not work.** B could wait for C after any restart. But a crash beside a dead holder is the commonest reason for a waiver, and each would then hold up confirmations for `grace`.
Nor can the shard go back to C's copy later, since it may by then have confirmed writes of its own.

**The fix** is `commitNumbered` in `internal/server/forgetting.go`. Each batch that writes anything has a number on the disk. After the sync, and before its frames leave, the server notes that number in `--run-dir`.
A disk that ends before the noted number, or has no note, counts as one without a stamp. A crash leaves the disk level with the note or ahead of it, and so begins no doubt. A server that cannot write the note deletes it, and stops if it cannot do that either.

**Limit.** A note that goes back with the disk still counts. That is [L48](bug-l48-machine-goes-back-with-its-memory.md).

**Cost.** One small row and one write of eight bytes to memory for each batch, and a third file in `--run-dir`. A server that is put back on an image now waits for its arbiters, as after a reboot.
`ledgerwatch-lab bench` (4 servers, 16 shards, 3,000 operations a second for 10 s, on three cores of a very busy machine) showed no cost above its noise.
In two alternating runs each, the servers took 272 and 251 µs of processor time for an operation before, and 241 and 247 µs after. The median write took 31 and 25 ms before, and 20 and 27 ms after.

**Tests.** `TestWaiverBesideADiskThatGoesBackWithItsStampLosesNoConfirmedWrite`, `TestCrashAtAnyPointOfABatchBeginsNoDoubt` and `TestOnlyADiskWithTheLastSyncedBatchCounts`. The simulator's honest servers keep the note too.
In the package's other tests it goes back with any disk, so they still cover an old disk that begins no doubt.

**Attacked.** A tester attacked it on real processes, and found [L151](bug-l151-stamp-in-a-read-only-directory.md). It held for images after a crash and a planned stop, which lost the write before the fix, and through 73 stops at any instant and 41 returns to a recent image, under load. A full `--run-dir` was only read.
