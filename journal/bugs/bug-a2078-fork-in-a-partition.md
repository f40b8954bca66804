# A2078: a rogue that forked during a partition stayed trusted

> **Current.** No fault of the store. The lab's rogue is mended.

**Found by** the check from outside, in `fork-partition` with seed 942162453, at 13fd760d. It was seen once.

**Trace.** The rogue led one shard, with s2 and s3. It got its order just after s3 was cut off, and before epoch 1 had closed without s3. Epoch 2 then served 182 entries, which it would not have done had the rogue struck there.
So it struck in epoch 1, and sent the second side to s3, whose connections timed out. No honest node ever had both sides. That is inferred from the log, which has no frames; the same steps in the simulator leave the rogue trusted every time.

**Fix.** The rogue sends both sides again each second. The second then arrives after the partition, and the epoch, have ended, and the fork is proven.

**Test.** `TestAForkThatBeginsInAPartitionIsProvenAfterIt`.
