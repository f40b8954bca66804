# L197: anyone can publish a signed, abandoned `recover`, and empty a serving shard; also L643, L1244

> **Current.** Open. No mend has been tried yet.

**Found by** an independent, model-run test of the documented limits, at 13fd760d.

**How it shows.** The members return and take writes, and the signed file is then published. Only the commands check it (L643), and a rogue proposer can use it for minutes after it has lapsed (L1244).

**Cause.** The council takes whatever a quorum has signed.

**Mend to try.** Let the old members close their epoch, which voids the `recover`, while the named servers and its evictions wait.

**Test.** `TestAnAbandonedRecoverLosesNoWrite`, which is marked as expected to fail.
