# `salvage apply` undoes a delete that found nothing

> **Current.** Fixed.

**Found by** reading, while [a like bug](bug-second-salvage-undoes-a-delete.md) was mended. It has no script.

**How it shows.** A restore loses the put that made an order. A client cancels the order, and is told that it is absent. `salvage apply` then repeats the put.

**Cause.** A delete that finds nothing leaves no version, so the key looks untouched since the base.

**Fix.** [Salvage repeats a write only if nothing newer is known of its key](../what-salvage-may-repeat.md). Under rules 6 such a delete leaves a trace, which the put's condition reads. After a recovery under rules 5 the key is left to a person.

**Tests.** `TestSalvageUndoesNoDeleteThatFoundNothing` deletes in four ways. `TestTheDeleteOfAnEmptyRangeLeavesATraceAfterARestore`, `TestUnderRules5SalvageLeavesAnAbsentKeyToAPerson`, `TestADeleteInVainBeforeALostPutDoesNotKeepItOut`.
