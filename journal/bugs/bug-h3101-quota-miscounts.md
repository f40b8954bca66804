# H3101, H3103: a quota counted records that were gone, or older than itself

> **Current.** Fixed.

**Found by** an independent, model-run test of the core.

**How it showed.** A firm deleted all its records while the quota was lifted, and was denied every put once it was set again (H3101). Records from before the quota began to count when another firm deleted them (H3103).

**Cause.** Shards counted only while there was a quota, and took every replaced record to have been counted.

**Fix.** Once there has been a quota they go on counting. Each firm's count has the entry at which it began, and older records never enter it.

**Test.** `TestAQuotaCountsOnlyWhatAFirmHasAddedAndKeeps`.
