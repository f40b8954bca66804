# K4201: a simulated rogue could not mend its ways

> **Current.**

`sim --seed 57 --payments` at 0157e996 broke `comes-home`: 150 s after the storm, one server still complained of each leader that it left the shard's clock behind.

That server was the rogue. `wrong-clock` adds an hour to the councillors' replies before its own server hears them, and a server's earliest time never falls. So after the order to be honest it went on holding every entry against a time an hour ahead.
No honest server hears such replies, unless more councillors are faulty than the design allows.

The simulator now restarts a rogue that has done this, when it orders it to mend its ways. The promise, its limit and the seeds are unchanged, and the seed passes.
