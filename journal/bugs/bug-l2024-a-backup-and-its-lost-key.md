# L2024: a backup was useless without a key that the guide calls optional

> **Current.** Fixed.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it showed.** Three machines were lost with their keys. Under new keys each server refused its backup, and `charter disks` then advised to empty the shard.

**Cause.** A disk names its owner by ID, and `rotate-key` makes a new one.

**Fix.** A server takes a backup that it made under an earlier key. That is safe because a backup has no incarnations: it closes no epoch, and counts only by the signatures in it.
The earlier key's own disk is taken only by `adopt`, since a slip in a planned rotation would otherwise cost the draining server its disk. Either still shows the tail that the earlier key signed.

**What remains.** A new key is no member of the epoch, so it cannot be the survivor of a `recover`. If only the leader's disk is left, and its key is lost, the base is its last stored receipt.

**Test.** `TestAServersNewKeyTakesOverItsBackupOrDisk`.
