# Salvage repeated the writes that a revert had undone

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `salvage-undoes-a-revert`.

**How it showed.** A restore lost a bad job. `revert` found its keys right, and wrote nothing. `salvage apply` then repeated the job's overwrite and delete from a late disk.

**Cause.** `revert` leaves [a trace](../what-salvage-may-repeat.md) for its prefix, but the rules read traces only for a key that is absent.

**Options.** New rules came too late. To have `revert` write each key that it finds right would rewrite a whole union after a restore. A conditional delete of some absent key would read the traces, but leaves one of its own first.

**Fix.** Before it overwrites or deletes a key, salvage creates an empty bookkeeping record on the condition `Untouched`. That record's key begins with the key, and is chosen to lie in its shard, so it meets the same prefixes' traces. If the condition fails, the key goes to a person.

**Cost.** One hidden record for each such write. A firm at its quota cannot create it, so a lost delete is then `denied`, and goes to a person (the script `salvage-cannot-delete-at-the-quota`). Any fence since the restore counts, so a delete of a range sends all lost writes under its keys' shared prefix to a person, as it already did for inserts.

**Rules 5** keep no traces, and a second tester showed the same loss there. So every such write is now `doubtful`, as lost inserts already were, unless the operator gives `--none-deleted`.

**Tests.** `TestSalvageRepeatsNoOverwriteThatARevertHasCovered`, `TestUnderRules5SalvageLeavesAnOverwriteToAPerson`.
