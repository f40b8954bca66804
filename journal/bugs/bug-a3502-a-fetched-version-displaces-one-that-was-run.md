# A3502: a fetched version took the place of one that the copy had run

> **Current.** Fixed. It was one more case of [A1542](bug-a1542-states-that-no-ledger-gives.md), under rules 4 only.

**Found by** `TestNoFalseStateFramesAServerAmidAmendments`, at one seed of 6,000. It was not shown on real processes.

**How it showed.** Two colluders' state has a record with the revision, entry and position of another key's. An honest server with an old copy fills from it. Its claim of that revision's changes then lacks the true one, and the verifier convicts it.

**Cause.** The two versions share a row of the index. [K11's fix](bug-k11-claim-on-an-invented-ledger.md) has a fill notice that, but it saved the look-up for any revision above all that it had fetched. Versions that the copy has run itself lie there.

**Fix.** It always looks.

**Cost.** One more read for each fetched version that is the newest so far.

**Tests.** `TestAFetchedVersionInThePlaceOfOneThatWasRunFramesNobody`. Without the fix, `TestNoFalseStateFramesAServerThatIsNearlyUpToDate` meets it at 4 seeds of 6,000.
