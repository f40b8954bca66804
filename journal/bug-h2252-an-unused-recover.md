# H2252: a published, unused `recover` stops a shard whose members are back on their own disks

> **Current.** Open. No mend has been tried yet.

**Found by** an independent, model-run test of the operator's tools, at 13fd760d.

**How it shows.** It stays `changing`, by the code for an hour. If the first server stays on its backup, the lossy `recover` takes effect instead, as in L197.

**Cause.** A server that a `recover` names never closes the epoch in the ordinary way.

**Test.** `TestMembersThatAreBackServeDespiteAnUnusedRecover`, which is marked as expected to fail.
