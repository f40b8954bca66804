# L3427: a guard on a lost version still overwrote a write

> **Current.** Fixed. It is a rest of W185.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** A restore under rules 3 lost version 2 of a key, and another value got that number. A guard on the lost version overwrote it in three ways:
as the first call of a client with an old charter, through a gateway that had been paused, and after a second restore under rules 4.

**Cause.** A client checked such comparisons once, by the charter that it had. Unlike a write, a transaction's step is not tied to an era.
And a restore under rules 4 ended the refusal, though a version leaps only at its key's next put.

**Fix.** A transaction that compares a version is [prepared only in an era that its check knew of](../../internal/session/txnrestored.go). Members shed one from an earlier era.
Its client lets that attempt lapse, and checks again. One that compares values checks again after each read. The refusal no longer ends, but for versions that have leapt.

**Cost.** Such a call can take 1.5 s longer, once. Through a gateway of 13fd760d it ends as "unknown". A leader of 13fd760d sheds nothing, so a paused gateway is safe only once that is upgraded.

**Tests.** `TestNoGuardOnALostVersionHoldsThoughItsClientIsBehind`, `TestNoMemberComparesAVersionForAnEarlierEra`.
