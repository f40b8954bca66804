# Salvage undid a delete that a second restore had lost

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `salvage-undoes-a-lost-vain-delete`.

**How it showed.** A restore lost a put, and a client's delete found nothing. A second restore lost that delete. With both late disks' files, `salvage apply` put the key back.

**Cause.** The delete's [trace](../what-salvage-may-repeat.md) was lost with it, and a delete with no version passed for refused.

**Fix.** Such a delete stops any write of an earlier era in the same run, and leaves a mark for other runs.

**Cost.** None.

**Test.** `TestSalvageUndoesNoDeleteInVainThatWasLostItself`.
