# H3602: a restore that was voided before rules 4 has guards on versions refused

> **Current.** Open. It was found too late for a mend to be tried.

**Found by** an independent, model-run test of the last fixes.

**How it shows.** Nothing was lost, but such a guard gets 400, also after the switch.

**Cause,** by reading. That refusal goes by the charter alone. [H3523's fix](bug-h3523-a-voided-restore-refuses-guards.md) did not reach it.

**Test.** `TestVersionsAreComparedAfterAnEarlyRestoreThatWasVoided` is marked.
