# L95: two lost disks and a rogue lose confirmed writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. No fix is possible. It is the limit of [L46](bug-l46-waiver-leaves-out-the-signer.md).

**How it shows.** A and B give C's seat to the arbiter X while C is cut off, and writes are confirmed. A and B then lose their disks. X is a rogue, and denies the move.
Under the waiver that `status` names, the shard goes on from C's copy, and confirms reads that miss those writes. It is the same with no move, if a shard's third holder is the rogue and shows an older disk.
Who found it is not recorded.

**Why it cannot go.** No honest server has the writes, or knows of them. All see just what they would if X were honest, and nothing had been written. A waiver is then the right remedy, and must work.

**Meanwhile.** A gateway that was told of such a write keeps its receipt for a time, and `ledgerwatch missing` lists it.

**Test.** `TestTwoLostDisksBesideARogueLoseNoConfirmedWrite`, which is expected to fail.
