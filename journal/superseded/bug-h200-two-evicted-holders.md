# H200: no waiver was named for a shard with two evicted holders

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A tester of the operator's tools found it on real processes, beside [L132](bug-l132-one-amendment-evicts-every-holder.md). The shard stopped. `status` gave the reason `election`, advised restarts, and counted the shard as serving.

**Cause.** A replica called itself `stranded` only in a move, or while it waited to join. And an evicted server's word that it leads was believed.

**Fix.** A replica whose peers are both exposed or evicted is `stranded`, for which `status` names a waiver. No such server's leads are counted.

**Tests.** `TestStatusNamesAShardWithTwoEvictedHolders`, `TestAServerServesNoMoreShardsThanItHasSeats`. **Cost.** None.

**Attacked since.** On real processes. The waiver was named, but `publish` refused it if the leader was among the evicted, which is [H210](bug-h210-named-waiver-is-refused.md).
