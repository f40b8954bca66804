# H1201: the commands take an empty base whose first server holds a ledger; it never takes effect

> **Current.** Open. No mend has been tried yet.

**Found by** the project's own scenarios and simulator.

**How it shows.** That costs a second amendment.

**Cause.** The check does not ask whether the first seat can begin at the base.

**Test.** `TestARecoverThatCannotTakeEffectIsHeldBack`, which is marked as expected to fail.
