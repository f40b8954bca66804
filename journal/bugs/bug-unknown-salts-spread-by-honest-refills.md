# Unknown salts spread through honest refills

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `unknown-salts-spread-by-honest-refills`.

**How it showed.** A rogue gave false salts in one refill. After three more refills, all honest, `ledgerwatch-verify --value` could not find the first write of 23 keys in 48. No answer was wrong.

**Cause.** A refill [stores zeros where two firms differ](bug-fill-keeps-false-salts.md). Nothing mended them, and a later refill took them for dissent.

**Fix.** A copy sweeps through its unknown salts, asks the other members and home servers again, and takes a salt on which two firms agree. It goes on until none is left, with pauses that double from a second to ten minutes, and begin again in each epoch.
The rule is in the one place that stores a fetched version, so it also covers a supplier's own zeros and the search for orphans.

| Option | Why not |
|---|---|
| Pass over zeros in a refill | The next refill would take a rogue's salt on its word alone, which brings back the wrong answer |
| Store which salts are unknown | It changes the disk's format. So after a restart a copy that was once refilled looks through its fetched versions whose values have expired |
| Do not call a copy whole while it lacks a salt | A rogue that keeps lying would hold up every drain |

**Cost.** That look takes at most 2,048 versions a second of each server. A copy that has run its whole ledger makes none.

**What has no fix.** While the rogue goes on lying, or if it leaves without ever telling the truth, one firm's word stands against another's, and no hash can decide. The honest firm keeps the salt, but a client needs two.
That takes a rogue and a lost disk in one shard, and [the threat model](../../docs/threat-model.md#beyond-one-fault) lists it. So does a second lost disk before the next sweep.

**Tests.** `TestOneLieAboutSaltsCostsNoLaterRefillAny`, which now has the step in which the copy asks again, and `TestALieAboutSaltsIsMendedOnceItEnds`, with and without a restart.
