# H3240: what a pause of the client had piled up was taken for a flood

> **Current.** Fixed. It was never released.

**Found by** a test of [the rule of demand](../overload-is-demand.md), which caused it.

**How it showed.** After a client was paused for 3 s, 613 calls were refused that the union could carry.

**Cause.** No single burst is a flood. But a client needs a second to read such a pile, and so long a rise in demand is one.

**Fix.** After a silence, as many calls as it would have had are no new demand, for as long again and 5 s at most. The same run then failed none, once.

**Cost.** A flood that follows a silence is found later.

**Test.** `TestAPileThatComesBitByBitIsNoFlood`.
