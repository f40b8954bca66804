# With four firms, a crash and a cut from the councillors stop shards after a lease

> **Current.** Open.

**Found by** reasoning, while [the stall that came at once](../slow-machines.md#two-stalls-of-the-council) was mended.

**How it shows.** Writes go on at first, and stop once the cut-off server's lease has run out.

**Cause.** Nobody is left to replace that server, and its peers pass on the time but no lease.

**Fix.** None was tried. The end of either fault is enough.

**Test.** `TestFourFirmsBearACutFromTheCouncillorsAndACrashBeyondALease` is marked.
