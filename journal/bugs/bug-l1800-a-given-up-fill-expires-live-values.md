# L1800: a fill that was given up had a copy's live values expire

> **Current.** Fixed. It was found by reading the mend of [A1702](bug-a1700-a1702-any-state.md), and is older than that. It was shown on one store, and not in a whole union.

An old copy begins to fill, and lists each record that the fill replaces as garbage. Then a `recover` or a successor begins from older records, and the copy gives up that ledger. The lists stayed.
Once the new ledger had been truncated as far as the fill's checkpoint, and the history window had passed, the copy deleted the values of records that were live again. It took no rogue.
Each copy that had been filling so lost them, and others kept theirs. Since [C1703](bug-c1703-c1704-false-state-stops-the-server.md) the first read then froze the copy, with no word in the log.

The trie was already asked before a fetched version was deleted. It is now asked before its value is, too. That costs one more lookup for each replaced version from before a fill's end.
A copy that diverges now logs why.

**L1820.** If the new era wrote such a key, the old list took its previous version early, for 256 keys of 600. The copy still said that it had all versions. The lists now go with the ledger that is given up.

**Tests.** `TestRecordsOutliveAFillOfALedgerThatWasGivenUp`, `TestVersionsDoNotExpireByALedgerThatWasGivenUp`, and for the reason `TestAMalformedStateStopsOnlyItsCopy`.
