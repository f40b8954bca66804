# A seat passed between slow servers for ever

> **Current.** Mended.

**Found by** a sequence of disasters in the simulator, in which each server's syncs took 0, 12 or 60 ms. It has no script.

**How it showed.** Two members synced quickly, and every other server took 60 ms. The third seat changed hands 58 times a minute.
The shard served. But each epoch starts a filler's count of misses afresh, so a copy from before a restore was never proven.

**Cause.** Lag was a ground whether or not a move could help. Each stand-in lagged too, and the one with the oldest mark was always next.

**Mend.** Lag is no ground while every server that could stand in still has its mark, and has lagged at least half as much. The seat now moves three times a minute, as the marks lapse.

**Cost.** A rogue beside slow stand-ins is borne up to twice their delay, while their marks stand. A quick server that is no candidate is not tried, as before.

**Test.** `TestASeatDoesNotPassBetweenSlowServersForEver`.
`TestSequencesOfDisastersWithSlowSyncs` still gives all servers the same delay. It was not run again with one for each.
