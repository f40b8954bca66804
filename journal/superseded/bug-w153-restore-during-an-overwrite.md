# W153: an import with `--overwrite` that ran across a restore replaced a user's later write

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. An import stops as soon as a key's shard tells of a new waiver or restore.

**How it showed.** Found by the developer of [W146](bug-w146-users-write-repeats-a-lost-import.md)'s fix. In one of 2,100 runs of the model test (`-model-source 4`, seed 478) such an import went on after a restore, and replaced versions which that had brought back.
A write that a user made after the restore fares the same, though the guide says that one made since the import began is left alone.

**Cause.** The import tells those by their revisions, which a restore gives out again. It looked for a restore only at its end.

**Fix** (`internal/transfer/once.go`, `afterNewWaiver`). The receipt that comes with a key's newest version has its shard's last waiver. If that is new, the import fails there, as it would have at its end.

**Test.** `TestRulesOfIntents`: "a restore comes during an overwrite". It fails without the fix.

**Cost.** None.

**Attacked** by a tester, on real processes. The import stops, and the user's write stays. But running it again replaces that: [W182](bug-w182-overwrite-begins-anew-after-a-restore.md).
