# A doubtful verdict kept salvage from repeating an acknowledged put

> **Current.** Fixed, and so is the narrower bug that the mark had hidden.

**Found by** an independent, model-run test on real processes. Its script is `doubtful-mark-blocks-a-salvage`. No release had the bug.

**How it showed.** A restore lost a put that had an idempotency key. A stand-in's file gave "doubtful". A full member's file showed that the put had applied, but gave "conflict", and the key stayed absent.

**Cause.** [An earlier mend](bug-second-salvage-undoes-a-transaction.md) marked a doubtful write's key. A mark holds for a whole era, so it stopped that very write.

**First fix.** "Doubtful" left no mark. An older file that was applied alone could then undo what came before a doubtful write. A record is put and deleted, and a last put is refused. The stand-in's file gives "doubtful", and a person rightly leaves the key absent. A file that ends before the delete brought the record back.

**Fix.** [A mark says how far its run's files reached](../what-salvage-may-repeat.md), and stops only runs that know less.

**Tests.** `TestALaterSalvageFileSettlesADoubtfulWrite`, `TestAnOlderSalvageFileUndoesNoDeleteBeforeADoubtfulWrite`, `TestASalvageMarkRises`.
