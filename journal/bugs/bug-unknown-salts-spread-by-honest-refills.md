# Unknown salts spread through honest refills

> **Current.** Open.

**Found by** an independent, model-run test on real processes. Its script is `unknown-salts-spread-by-honest-refills`.

**How it showed.** A rogue gave false salts in one refill. After three more refills, all honest, `ledgerwatch-verify --value` could not find the first write of 23 keys in 48. No answer was wrong.

**Cause.** A refill [stores zeros where two firms differ](bug-fill-keeps-false-salts.md). Nothing mends them, and a later refill takes them for dissent.

**Why it is open.** No mend was tried, for lack of time. It is not enough to pass over zeros: the next refill would then take a rogue's salt on its word alone, which brings back the wrong answer.
A copy with zeros should ask both other members again, and take a salt on which they agree. That helps once the rogue has stopped lying or has been replaced.

**Test.** `TestOneLieAboutSaltsCostsNoLaterRefillAny` is marked. It has no step in which the copy could ask again, so such a mend must add one.
