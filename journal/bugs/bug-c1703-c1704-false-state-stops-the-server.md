# C1703 and C1704: two colluders in one shard could stop a whole server

> **Current.** Fixed.

**C1703.** The store took every error of the reference, and every missing row that a state names, for its own failure. So a false root with a malformed header, record or session, or a false count in its trie, stopped the server that filled from it.
The fill is on the disk, so a restart came to the same place. Such an error now makes only that copy diverge.
A copy that has never filled still stops the server, as does a disk that fails its own checks. The price is that a filled copy which loses a value through a bug now diverges too, where it used to report damage.
A root that is found to be no state when the fill ends needs no operator: the copy keeps its draft, and turns to the next root that has a receipt (`TestACopyThatWasGivenAMalformedStateFillsAgain`, `TestAServerThatWasGivenAMalformedStateBecomesWholeByItself`).
So does one whose malformed item is met during the fill, or only in running (`TestACopyThatHasRunIntoAMalformedRecordFillsAgain`, `TestAServerThatRunsIntoAMalformedSessionBecomesWholeByItself`).
By then the server may have vouched from that root, and to take other records in that epoch would convict it. So a member that has run its epoch's base waits for the next epoch.
Such a fill is not given up when the ledger turns out to be whole, as others are, since running that would only fail again.
A copy that lacks a value, version or transaction which its state names still waits for an operator. It may have lost the row itself, and a fill, which fetches only what differs, would hide that.

**C1704.** A long value ends with a short part, and its keys repeat after 65,536 parts. A state that fills them all had the reference read for ever, until memory was full. It now stops there. No result changes, as there was none.

**A fill that never ended.** About one false state in 10,000 kept a fill going for ever. Two unfinished transactions with one proposal do that, as each takes the other's row.
Such a state now makes the copy diverge: `TestTwoTransactionsWithOneProposalEndAFill`.

**Tests.** `TestAMalformedStateStopsOnlyItsCopy`, `TestAFalseCountInTheTrieStopsOnlyItsCopy`, `TestALongValueInAnInventedStateEnds`, and [the property test](bug-a1700-a1702-any-state.md), which met C1703 within ten tries.
