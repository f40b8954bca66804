# H464: a member that supplied nothing kept every stand-in out

> **Current.**

**How it showed.** [The simulator](../third-simulator.md) found it in 1 of 863 seeds, as soon as it let a rogue stay while the shard had to heal. A new epoch began every 0.8 s, and none served.

**The cause.** A new member asked the rogue first for the ledger up to the base, and waited one time-out. The leader allowed it just that long, and replaced it by the next, which began with the rogue too.

**The fix.** The first source gets a third of a time-out. A rogue that answers each of many wants just in time may still use up more; that was not tried.

**Tests.** `TestAMemberThatSuppliesNothingKeepsNoStandInOut`. Without the fix it goes through 35 epochs in 20 s, and the call fails.
