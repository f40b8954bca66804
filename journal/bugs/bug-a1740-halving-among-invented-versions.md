# A1740: a witness searched among invented versions

> **Current.** Fixed. It came with 19dc111b, so 05762c7a does not have it.

A witness passes a disputed answer if the key's versions bear it out. It used to find those by their links, each of which has a hash.
[To be quicker](../the-peaks-tail.md), it then halved the key's rows on the disk, which no hash ties to the ledger. But a fill from a false state root that is [given up](bug-a1700-a1702-any-state.md) leaves its versions among those rows.

So two colluders could choose what the search found, such as a version which says that the key was absent before it. The witness would then not replay that lie.
If a true version had taken the invented one's place, its row by key led nowhere, and the search stopped an honest copy of the true ledger.

**The rule.** Only revisions above `fetchedClock` are halved, since the copy has itself run all of those. Below it, the search follows up to 256 links, as it used to.
The answers that a busy key's writes overtake are recent, so they are still found by halving.

**Test.** `TestAFalseFillThatIsGivenUpHidesNoLie` has both cases, in the store. The bug was found by reading, and was not played on real processes.
