# A jump of the clocks dropped ledgers, and a lead of the time kept them

> **Current.**

Independent, model-run tests found two sides of this.

- The clocks ran two hours ahead for 15 s. The servers dropped their recent ledgers, and a challenge then left all three honest signers suspected (`clock-jump-leaves-honest-suspected`).
- `set-term start` put the union's time a day ahead. No ledger, replaced value or old version was freed for a day (`start-ahead-stops-all-expiry`).

Four places compared a date in the union's time with a wall clock:

| Place | Now |
|---|---|
| A member drops its ledger | By `clock.Steady`: the union's time, less what that has jumped by within the last `retention` of the server's own timer |
| The store frees old versions | By the shard's age alone. The wall clock holds it back only before rules 5, where the horizon went by the shard's clock |
| A challenger takes the answer that a ledger was dropped | From that moment by the later of its wall clock and the union's time. An honest server drops nothing before the union's time allows it, so its answer is always taken, also by a challenger whose clock is slow |
| `audit` judges whether an excerpt leaves out what is owed | The same |

The obvious mend was to drop ledgers by the shard's age too. But a shard ages only while something awaits expiry, in steps of up to ten minutes. A shard that is only read would keep its ledger for ever, and a short `retention` would need new rules.

A process cannot know of a jump before its start. So it treats any lead of the union's time over its wall clock as a fresh jump, and may keep a ledger for twice the `retention` once. If a jump comes while it is down and its wall clock agrees, it drops ledgers early, as before, but is not suspected for it.

`TestALedgerIsKeptForItsRetentionWhateverTheClocksDo` and `TestSteadyTimeTakesInEachJumpATermLater` show it. Both scripts pass.

A second model-run test found that this broke the upgrade (`upgraded-server-suspected-under-a-lead`). Under a lead of the time, a new server dropped a ledger that an old challenger, which goes by its wall clock, still demanded. So until rules 6 a ledger also waits for the wall clock, and a lead still keeps it that much longer (`TestUnderRulesFiveALedgerOutlastsALeadOfTheTime`).
