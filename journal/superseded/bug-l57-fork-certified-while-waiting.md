# L57: a witness that waited to join let a fork go unproven

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A witness that has not joined drops none of its verified log.

**How it showed.** In an attack on [H32](bug-h32-log-of-a-stopped-shard.md). A rogue had a write acknowledged by one follower. That one went back to an old disk, while the other was down for many times `grace`.
The rogue showed the first a branch without the write. When the other returned, it skipped to that branch. The write was gone, and everyone trusted the rogue. Without the fix of H32, the same run ended in a proof.

**Cause.** That fix let a witness that waits certify and release. With a release it also dropped its verified log, which was the only half of the proof on that branch.
The rogue could also crowd that part out, by opening 256 streams.

**Fix.** Such a witness still certifies and releases, so the server's log stays flat. But it keeps its verified log (`internal/witness/certify.go`) until it has joined,
and takes no run (`internal/witness/swap.go`) that would crowd out one which the absent witness has yet to compare. A waiver or an eviction ends that last rule.

The write is still lost, as it was before H32: it was unconfirmed, and on no honest disk. But the fork is proven. [L65](bug-l65-witness-away-beyond-grace.md) is the like case with no old disk.

**Tests.** `TestForkIsProvenAlthoughAWitnessCertifiedItWhileItWaited` and `TestLongForkThatWasCertifiedWhileAWitnessWaitedIsNotCrowdedOut`.
`TestLongStoppedShardServesAgainAfterHundredsOfRestarts` shows that a full verified log holds up no honest shard.

**Cost.** While a shard is stopped, a witness that waits keeps 32 bytes for each entry of its peer's, and the signatures over them, as it did before H32.

**Attacked since.** A waiver that seats the same three, followed by 260 restarts of the rogue, still ends in a proof (`TestLongForkThatWasCertifiedWhileAWitnessWaitedIsNotCrowdedOutUnderAWaiver`).
