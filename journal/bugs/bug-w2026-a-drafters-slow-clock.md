# W2026: a drafter's slow clock hid a recovery from readers

> **Current.** Fixed.

**Found by** an independent, model-run test of other stores' public reports, at 13fd760d.

**How it showed.** A restore was drafted by a clock that was five minutes slow. A snapshot that had added up to 4,000 then added up to 1,600, a watch went on, and `export --since` gave a genuine file that was wrong.

**Cause.** Only the amendment's time said which revisions may have lost writes. Even a true clock is too early if the old epoch serves on after the drafting.

| Option | Verdict |
|---|---|
| Decide by eras alone | A revision in a caller's hand names no era |
| The time of the council's block | It is that of the decision before, and so may be minutes old |
| Each member notes when it entered the era | A later member cannot know it |
| The shard's state keeps the members' time at the era's first entry | Taken: it is under the root, so every filler has it |

**Fix.** Under rules 4 the later of the two times counts for readers. If the leader does not yet know all three clocks, the first entry that has a time gives it.
Under earlier rules the commands refuse a lossy `recover` that is dated before its members last saw a receipt, or started. `charter succeed` refuses a manifest that is ahead of the proposer's clock.

**Cost.** Eight bytes in a recovered shard's header. Under earlier rules, a `recover` must be drafted again if most members restart meanwhile.

**A second slow clock.** The members' time is at most a second after the slowest of three, so the bug returned if a member was as slow as the drafter, or a rogue said so.
Now a leader gives a new era no time while [the union's](../superseded/the-unions-time.md) is in doubt. The shard's transactions and listings wait meanwhile.

**Earlier rules** have no room in the state for that time, and the commands' check fails if the members are gone. So each member refuses revisions below the first entry of the era that it has run, but at most those of the hour in which the `recover` could take effect.
After two members have restarted or been replaced, more of that hour is thus "compacted" than need be ([H3368](bug-h3368-restarts-after-a-restore.md)).

**What remains.** It takes a backdated `recover`, and also most clocks as slow after all servers were down, or a rogue that holds the base and leads.

**Tests.** `TestADraftersSlowClockHidesNoRecoveryFromReaders`, `TestTwoSlowClocksHideNoRecoveryFromReaders` and `TestARecoverFromAWrongClockIsHeldBack`; `TestABackdatedRecoverHidesNothingUnderEarlierRules`.
