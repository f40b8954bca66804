# An older salvage file undid a lost transaction

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `second-salvage-undoes-a-transaction`.

**How it showed.** A lost transaction had deleted an order. The newer file named that for a person, who found the order absent and did nothing. The older file then put it back, with status 0.

**Cause.** Only plain puts and deletes left [a mark](bug-second-salvage-undoes-a-delete.md).

**Fix.** The verdicts "transaction" and "add" leave one too, if the key is unchanged since the base. So did "doubtful", [which was wrong](bug-doubtful-mark-blocks-a-salvage.md).

**Cost.** A read and a write for each such key. A client that may not write the key leaves no mark.

**Test.** `TestAnOlderSalvageFileUndoesNoTransaction`.
