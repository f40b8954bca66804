# H17b: a replica waited for ever for versions or strides that nobody had

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: But since [L34](bug-l34-restore-elects-a-fork.md) the older copy of such a restore gives way only to [attestations](bug-h67-restore-from-disks-far-apart.md), and since [L37](bug-l37-history-freed-with-the-old-copy.md) it keeps its versions.

**How it showed.** Twice, under the rules of [descent.md](descent.md) and [keeping-the-last-copy.md](keeping-the-last-copy.md).

- With no rogue: the newer copy of a restore had been taken while it was fetching versions. The older copy never gave way, so `Confirm` waited for good, and another waiver did not help. After a fork the same stops the shard.
- A rogue opened blank, and said in its grant that it might need every stride. An empty replica then never installed a snapshot, as those strides had long been dropped. Once the rogue fell silent the shard stopped, with no proof.

**The cause.** Versions are handed over from the newest back, so a replica with older ones awaited its turn, even if nobody had those in between. And what an empty peer says that it needs is not tied to any commit of its own.

**The fix.** A replica gives way to a leader that expects no more versions from its peers, and has got none for five seconds. A disk that is merely old is kept as before, but its status now asks for the waiver.
An empty replica fetches strides for a peer that names no commit only as far as its leader has them.

**Tests.** `TestOldCopyWaitsForNoVersionsThatNobodyHas`, `TestEmptyRogueCannotHaveAnEmptyReplicaWaitForStrides`.

**The cost.** The replica that gives way loses its versions from before the leader's gap. No history could have reached those along the shard's chain.
