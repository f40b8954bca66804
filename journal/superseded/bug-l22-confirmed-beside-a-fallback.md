# L22: a replica confirmed a write that its fallback lacked

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Keeping [a fallback](bug-l9-giving-way.md) brought it about.

**How it showed.** With no rogue. After a restore an old copy gave way, while the other two served. Halfway through its refill it committed one of their writes, and confirmed it.
The other two then lost their disks. The waiver took it back to its fallback, which erased the last copy of that write. After a fork, one lost disk would do.

**The cause.** The fallback was argued to have every confirmed write. That is true only of those from before the replica gave way.

**The fix.** A witness confirms nothing while its server has a fallback of that shard (`internal/witness/agreement.go`).

**Test.** `TestReplicaConfirmsNothingThatItsFallbackLacks`.

**The cost.** `Confirm` waits until such a replica has reached its floor: as a rule, one round trip after its snapshot.
