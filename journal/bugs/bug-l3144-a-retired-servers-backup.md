# L3144: a retired server's backup was useless without its key

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools, at 6e9c634d. It is a rest of L2024.

**How it showed.** Four servers were backed up, drained and destroyed with their keys. Their successors' disks were lost before any backup. Every shard was advised to begin empty.

**Cause.** A backup passed only to a later key of the same name, and only an active server can get one.

**Fix.** Any server of the same firm may start on the backup of one that is drained or evicted. A backup closes no epoch, and counts only by the signatures in it. To let `rotate-key` revive the name would have needed new rules.

**Test.** `TestARetiredServersBackupPassesToAnotherOfItsFirm`. On real processes all 100 records are served.
