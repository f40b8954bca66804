# One firm's salvage file undid what another's had settled

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its script is `second-salvage-undoes-a-delete`.

**How it showed.** The lost writes made and deleted an order, and raised and lowered a limit. The newer disk's file gave "served" for both. The older disk's then brought the order and the high limit back, with status 0.

**Cause.** Where a key already had the right value, nothing was written. So it still looked untouched since the base.

**Fix.** Such a key gets [a mark](../../internal/recovery/salvage/marks.go), which is an empty record beside it that listings leave out. Any other file then gives "conflict". Each run looks again after it has written, so of two at once at least one asks for a person.

**Cost.** Two more reads for each write that is repeated. An older program's `salvage apply` does not look for marks. A client's delete that finds nothing after the restore [still leaves no trace](bug-salvage-undoes-a-delete-that-found-nothing.md).

**What else was tried.** The finder's rule was one mark for each shard, at the last entry settled. A stand-in's file begins late, so that mark would hide the earlier writes of another file, and no access rule would guard it. To write the key itself fails for a delete: one that finds nothing leaves no version.

**Test.** `TestAnOlderSalvageFileUndoesNothingThatANewerHasSettled`.
