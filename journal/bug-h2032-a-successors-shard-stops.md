# H2032: a successor's shard whose base is lost, or on an evicted server (H2245), stops with no advice

> **Current.** Open. No mend has been tried yet.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it shows.** `status` says that nothing need be done.

**Cause.** Disks are never ranked in epoch 0, and `charter succeed` does not know whose a manifest is.

**Test.** No marked test has been written yet.
