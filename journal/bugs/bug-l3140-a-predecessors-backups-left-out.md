# L3140: `charter succeed` said to leave the last backups out

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools, at 6e9c634d.

**How it showed.** Backups were taken, and a successor was founded. Before the next backups, its council and three disks were lost.
`charter succeed` refused the backups as being of another union. Two shards began empty, and `status` then said to discard their last copies. Of 200 records, 50 were lost.

**Causes.** `adopt` took a copy of any predecessor, and `succeed` only one of the union itself. And with three of four firms' copies frozen no `recover` can be seated, so `status` said to discard all three.

**Fix.** `succeed` takes whatever can be adopted. Such a copy never shows that no later write is lost. If the best disk is frozen, `status` says to keep it, and to discard the others one by one until a `recover` is printed.
A successor that the firms did sign with `--accept-empty` needs none: it then opens empty.

**Tests.** `TestASecondSuccessorBeginsFromCopiesOfTheFirstUnion` and `TestStatusNeverSaysToDiscardTheLastRecords`. `TestSequencesOfDisastersOverrunNoDiskThatTurnsUp` now uses such backups too. On real processes all 200 records are served.
