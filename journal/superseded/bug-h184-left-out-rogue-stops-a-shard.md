# H184: a rogue that a waiver leaves out can stop the shard

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is the price of the fix of [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md), which was kept, since that bug lost confirmed writes. Found by its developer, in the simulator.

**How it shows.** A waiver replaces a rogue, and another holder has lost its disk or rebooted, and has not caught up with that rogue since. The rogue says that the shard lacks its writes, and the shard stops. Before, it could only [hold up confirmations](bug-h95-waiver-waits-for-a-dead-holder.md).

**Why it stays.** The holders see the same if that server is honest, and has the last copy of a confirmed write. To serve would then be a wrong answer. They could demand that it show versions, but a rogue can make those on a fork.

**What to do.** `status` names the server. Evict it, with `--accept-possible-loss`, if it is not to be believed. The waiver that `status` names loses no confirmed write either, but gives it a seat again.

**Test.** `TestRogueThatIsLeftOutBesideARebootStopsNoShard`, which is expected to fail.
