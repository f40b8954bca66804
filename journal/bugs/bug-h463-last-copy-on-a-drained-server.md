# H463: a survivor never asked a drained server for the last copy

> **Current.**

**How it showed.** [The simulator](../third-simulator.md) found it in 2 of some 2,600 seeds. Two members were lost, the firms named the survivor, and that never got the base or the records. A server that had been drained held both.

**The cause.** A filler asked only the members and the candidates.

**The fix.** After more than eight misses in a row it asks every other server too.

**Tests.** `TestASurvivorFillsFromAServerThatIsNoCandidate`, which fails without the fix.
