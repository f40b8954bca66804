# A doubtful verdict kept salvage from repeating an acknowledged put

> **Current.** Fixed. The narrower bug that the mark had hidden is open again.

**Found by** an independent, model-run test on real processes. Its script is `doubtful-mark-blocks-a-salvage`. No release had the bug.

**How it showed.** A restore lost a put that had an idempotency key. A stand-in's file gave "doubtful". A full member's file showed that the put had applied, but gave "conflict", and the key stayed absent.

**Cause.** [An earlier mend](bug-second-salvage-undoes-a-transaction.md) marked a doubtful write's key. A mark holds for a whole era, so it stopped that very write.

**Fix.** "Doubtful" leaves no mark. "Transaction" and "add" still do, since no file repeats those.

**Cost.** As in ead48d02, an older file that is applied alone can undo what came before a doubtful write. A record is put and deleted, and a last put is refused. The stand-in's file gives "doubtful", and a person rightly leaves the key absent. A file that ends before the delete then brings the record back. Given together, the files write nothing.

**Weighed, and not built.** A mark could hold its write's index, and stop only earlier writes. But if the doubtful write was refused, an earlier one is the right one to repeat, and that mark would stop it.

**Tests.** `TestALaterSalvageFileSettlesADoubtfulWrite`. `TestAnOlderSalvageFileUndoesNoDeleteBeforeADoubtfulWrite` is marked as open.
