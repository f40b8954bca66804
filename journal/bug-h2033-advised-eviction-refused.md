# H2033: the council can refuse the evictions that `charter disks` advises

> **Current.** Open. No mend has been tried yet.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it shows.** Two servers are gone, and a third is merely down.

**Cause.** The advice leaves out the shards that must wait, but evicts their members.

**Test.** No marked test has been written yet.
