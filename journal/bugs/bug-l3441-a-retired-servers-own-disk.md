# L3441: a retired server's own disk was useless without its key

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools, at 965a946a. It is a rest of [L3144](bug-l3144-a-retired-servers-backup.md).

**How it showed.** A server died with its key, and was drained or evicted. Then the other copies were lost. `rotate-key`, `adopt` and a server of the same firm all refused its sound disk, and `empty` was advised.

**Cause.** Only a backup passed to another server. `adopt` knew an heir only by the same name, which a retired server cannot give to a new key.

**Fix.** `adopt` notes on a retired server's disk that its owner has ended, as it does for a new key. Any server of that firm can then start on it.
To mark the disk as old would have done too, but a mistaken `adopt` would then cost a draining member its part in closing epochs.

**Test.** `TestARetiredServersOwnDiskPassesToAnotherOfItsFirm`. On real processes all 21 records are served, after a drain and after an eviction.
