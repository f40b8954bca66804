# H2981: a range of only what is readable was denied

> **Current.** Fixed.

**Found by** an independent, model-run test of clients.

**How it showed.** During 20 amendments, 42 of 629 ranges with `readable=true` got 403.

**Cause.** The client cuts the range by its own charter when it begins, and the members judge by theirs when they answer. A Go watch with `Readable` had the same flaw.

**Fix.** Such a reading begins again until both agree. If its time runs out first it is refused.

**Cost.** It waits until the client hears of the amendment.

**Test.** `TestWhatIsReadableIsReadWhileAnAmendmentSpreads`.
