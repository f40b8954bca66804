# H1201: the commands took an empty base whose first server held a ledger

> **Current.** Fixed.

**Found by** the project's own scenarios and simulator.

**How it showed.** The `recover` never took effect, which cost a second amendment.

**Cause.** The check did not ask whether the first seat can begin at the base.

**Fix.** It refuses a first server that holds a ledger beside an empty base, or whose ledger ends before any other base. `--gone` does not pass over that. It costs nothing.

**Test.** `TestARecoverThatCannotTakeEffectIsHeldBack`.
