# K4201: a simulated rogue could not mend its ways

> **Current.**

`sim --seed 57 --payments` at 0157e996 broke `comes-home`: 150 s after the storm, one server still complained of each leader that it left the shard's clock behind.

That server was the rogue. `wrong-clock` adds an hour to the councillors' replies before its own server hears them, and a server's earliest time never falls. So after the order to be honest it went on holding every entry against a time an hour ahead.
No honest server hears such replies, unless more councillors are faulty than the design allows.

The simulator now restarts a rogue that has done this, when it orders it to mend its ways. The promise, its limit and the seeds are unchanged, and the seed passes.

**A second reading,** by somebody who did not write the change, and who ran nothing:

- The test demands as much of honest servers. The restart comes only where the rogue was already told to be honest, so shards must still serve beside one that goes on lying.
- It covers a little less. A rogue that was ever given `wrong-clock` now loses all that it held in memory, so such seeds no longer show that it comes home without a restart.
- An honest server cannot get there while at most one councillor is faulty. Its earliest is a time that a quorum's replies have reached, and its own timer can add at most their reserve of 2 s.
  A server that has believed a false time all the same keeps it until it restarts, or the true time catches up.
