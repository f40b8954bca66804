# C1703 and C1704: two colluders in one shard could stop a whole server

> **Current.** Fixed, but for one case that needs an operator.

**C1703.** The store took every error of the reference, and every missing row that a state names, for its own failure. So a false root with a malformed header, record or session, or a false count in its trie, stopped the server that filled from it.
The fill is on the disk, so a restart came to the same place. Such an error now makes only that copy diverge, which an operator then discards.
A copy that has never filled still stops the server, as does a disk that fails its own checks. The price is that a filled copy which loses a value through a bug now diverges too, where it used to report damage.
A root that is found to be no state when the fill ends needs no operator: the copy keeps its draft, and turns to the next root that has a receipt (`TestACopyThatWasGivenAMalformedStateFillsAgain`, `TestAServerThatWasGivenAMalformedStateBecomesWholeByItself`).
A malformed record that is met only in running is open, and `TestACopyThatHasRunIntoAMalformedRecordFillsAgain` is marked. By then the server may have vouched from that root, and to take other records in that epoch would convict it.
To delete the copy unasked could lose the only honest ledger, and the copy cannot tell a false state from a value that it has lost itself.

**C1704.** A long value ends with a short part, and its keys repeat after 65,536 parts. A state that fills them all had the reference read for ever, until memory was full. It now stops there. No result changes, as there was none.

**A fill that never ended.** About one false state in 10,000 kept a fill going for ever. Two unfinished transactions with one proposal do that, as each takes the other's row.
Such a state now makes the copy diverge: `TestTwoTransactionsWithOneProposalEndAFill`.

**Tests.** `TestAMalformedStateStopsOnlyItsCopy`, `TestAFalseCountInTheTrieStopsOnlyItsCopy`, `TestALongValueInAnInventedStateEnds`, and [the property test](bug-a1700-a1702-any-state.md), which met C1703 within ten tries.
