# Salvage brought keys back under a cleared prefix

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `salvage-undoes-a-clear`.

**How it showed.** A restore lost a key, and `ledgerwatch clear` emptied its prefix. `salvage apply` then put the key back from a late disk, and exited with 0. `revert` had the same gap.

**Cause.** Both delete only the keys that they list. A lost key is not listed, so it got no [trace](../what-salvage-may-repeat.md).

**Fix.** If one of the prefix's shards has been recovered under rules 6, both first call `POST /v1/emptying`. The gateway raises and lifts a fence on each part of the prefix that both the charter and its policy let the caller write, and the fence leaves the trace.
It comes before the deletes, so `clear` either lists a salvaged key or keeps it out. The rules are unchanged. A delete of the whole range was no option: it takes at most 128 keys, and would undo writes that came meanwhile.

**Cost.** One more HTTP path. On recovered shards, two entries for each part, between which no key of it is created. After a `revert` of all keys, every lost insert goes to a person.

A key that `revert` finds right is not written, which was [a further bug](bug-salvage-undoes-a-revert.md).

**Tests.** `TestClearAndRevertLeaveATraceAfterARestore`, `TestOnlyWhatACallerMayWriteIsWritable`.
