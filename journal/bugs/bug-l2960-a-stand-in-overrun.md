# L2960: a `recover` emptied shards beside a surviving stand-in

> **Current.** Fixed. The mend below has since given way to [one rule](../one-rule-for-disks.md).

**Found by** an independent, model-run test of the fixes to restores, at 04bf970e. It is a rest of [L2740](bug-l2740-a-lone-member-overrun.md).

**How it showed.** A stand-in and the home server that it had replaced returned while an empty `recover` waited. `status` said that it waited for a survivor, yet 7 of 16 shards began empty.

**Cause.** The named servers waited only for a full member. `status` also counted a stand-in that could fill. The simulator then showed that any better disk or backup was overrun too, if its records were slow to come.

**Fix.** While such a `recover` is in force, any server that has records beyond its base says so in its report, and is awaited. The first server also waits until it has taken all that it can of a member's longer ledger.
The named servers tell `status` for whom they wait. The report uses a field that 13fd760d ignores there.

| Option | Verdict |
|---|---|
| Wait for every stand-in with a longer ledger | If no records join it, a restore that is rightly advised would never begin |
| Wait for one beside any server that says that it is full | Built first. A dead member's last report says so too, and a backup that is still catching up does not |

**Cost.** A rogue no longer needs a seat to hold a restore up until it is evicted: being a candidate for one is enough. `status` names it.

**Tests.** `TestNoEraBeginsEmptyBesideAStandInThatCanFill`, `TestNoEraBeginsBeforeItsFirstServerHasAStandInsLedger` and `TestNoEraBeginsBesideABetterDisk`. On real processes all 16 shards now wait.
