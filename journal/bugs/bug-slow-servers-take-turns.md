# A seat passes between slow servers for ever

> **Current.** Open. No fix was tried.

**Found by** a sequence of disasters in the simulator, in which each server's syncs took 0, 12 or 60 ms.

**How it shows.** Two members sync at once, and the third and every stand-in in 60 ms. The quick ones complain that its vouches lag, and the seat moves to another that is as slow: 58 epochs a minute. The shard serves. But each epoch starts a filler's count of misses afresh, so a copy from before a restore was neither proven nor salvaged in 15 minutes.

**Test.** `TestASeatDoesNotPassBetweenSlowServersForEver` is marked. `TestSequencesOfDisastersWithSlowSyncs` gives all servers the same delay, and should draw one for each once this is mended.
