# H462: after a `recover`, a stale copy took a seat and never filled

> **Current.** Fixed.

**How it showed.** [The simulator](../third-simulator.md) found it. A home server came back after a `recover` that had lost nothing. It took a seat and stayed a stand-in, so one more failure stopped the shard.

**The cause.** A copy of an earlier era may be the last trace of a lost write, so it is not replaced until it is shown to have been kept. Only the ledger could show that, and that was truncated.

**The fix.** Each member that begins an era notes the older receipt from which its own ledger leads to the base, and says so in its reports. Any server believes the lower of two members' words.
Two members stay for each next epoch, so that is handed on. A copy with no later receipt may then be replaced. One that cannot be proved now gives its seat up.

**Not chosen.** The charter alone, or an index under the state root, would need no words. But both trust the survivor, which could be a rogue that has invented its base.

**What remains.** A copy that has missed two recovers was [mended later](bug-h462-stale-copies-still-freeze.md).
An operator must still discard one if it has a newer receipt than the one that the era began from, or if only one honest member knows that. The simulated operator is excused for the first case only.
Without that excuse 5 of 400 seeds with disasters did not come home, each after two or more recovers.

**Tests.** `TestAStaleCopyFillsAfterARecoverThatLostNothing`, which fails without the fix, `TestARoguesWordHasNoCopyOfALostWriteReplaced` and `TestACopyThatCanNeverFillGivesItsSeatUp`.
