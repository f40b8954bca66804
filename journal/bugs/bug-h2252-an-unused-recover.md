# H2252: a published, unused `recover` stopped a shard whose members were back on their own disks

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools, at 13fd760d.

**How it showed.** It stayed `changing`, by the code for an hour. If the first server stayed on its backup, the lossy `recover` took effect instead, as in L197.

**Cause.** A server that a `recover` named never closed the epoch in the ordinary way.

**Fix.** It does both, and the `recover` [waits](../leases.md) for members that have their disks.

**Cost.** A shard has room for three more servers in its tables.

**Test.** `TestMembersThatAreBackServeDespiteAnUnusedRecover`.
