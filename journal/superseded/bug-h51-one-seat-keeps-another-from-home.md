# H51: a seat that came and went kept another from going home

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Seed 1002224 of the simulator, at f9012a0. A rogue came back to its seat and left again, over and over. Another seat of that shard then never went to its honest home server.

**The cause.** Each return of such a seat waits longer, up to 128 times `absence`. That wait was the shard's, so one firm could set it for the other two seats.

**The fix.** Each seat has its own.

**Test.** `TestSeatThatComesAndGoesKeepsNoOtherFromHome`.

**The cost.** Where the servers of two seats come and go, the shard makes up to twice as many moves.
