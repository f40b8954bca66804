# L2822: a restore lost the last writes on a stand-in's disk whose key was lost

> **Current.** Fixed.

**Found by** [the sequences of disasters](../sequences-of-disasters.md), in 12 of 1,000.

**How it showed.** Two members lost their disks, and the stand-in its key. A former member had the records. The advised base ended at the stand-in's last receipt, and lacked writes that its disk held.

**Cause.** A new key cannot be a survivor, a stand-in's disk cannot be a base, and other servers fetched a tail only if it was of an earlier epoch.

**Fix.** While the shard lacks its records, a server with no part in the epoch also fetches that epoch's tail from such a new key, if the leader and a follower have vouched for it. The model allows such a base.
A first try fetched it beyond a gap too, and so froze both other home servers in `TestAStandInThatCannotFillIsFrozenUntilItIsDiscarded`. A second took it from any member, and froze copies in many seeds of the simulator.

**Test.** `TestAStandInsDiskUnderANewKeyKeepsItsLastWrites`.
