# L3143: after a restore, refills dropped the histories that an older backup had brought

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools, at 6e9c634d.

**How it showed.** The newest backup was taken while its server still fetched old versions. An older one had those of 20 keys. After the restore two disks were replaced in turn, and each history fell from 10 versions to 1.

**Cause.** A fill follows only the shard's chain of versions. At the first link that nobody had, it gave up all older ones.

**Fix.** Before it gives up versions from before a `recover`, a copy goes through its own, and asks for each predecessor that it lacks, 256 at a time. So it follows each key's chain, checked by hash.
To go on from where a supplier says that its chain resumes would be faster, but nothing proves that link, and a rogue could plant versions.

**Cost.** Each fill of such a shard reads its older versions once, and takes a round trip for each version of the longest history in a batch. Suppliers that run 13fd760d give nothing.

**Limit.** A key whose own chain has a hole ends there, as nothing links the older versions to it.

**Test.** `TestRefillsKeepTheVersionsBelowAHoleThatARestoreHasLeft`. On real processes all 10 versions stay.
