# Adds that wait for a stopped shard take much room, and long to apply

> **Current.** Open.

**Found by** [a review of payments under load](../doors-and-shares.md#verdicts-on-the-other-suspicions).

**How it shows.** They took six times the usual disk, and after a million the account could not be read for 100 s. In the simulator each took 3,850 bytes against 1,178. After 5,000 of them a get took 1.2 s, against 3 ms.

**Cause.** They [wait in runs](../adds-wait-in-runs.md) under the state root, and one entry applies at most 256.

**Fix.** None was tried. Both are part of the rules.

**Test.** `TestAddsThatWaitTakeAboutTheUsualDisk` is marked.
