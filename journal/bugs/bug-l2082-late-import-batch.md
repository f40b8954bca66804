# L2082: a late import overwrote a later one

> **Current.** Fixed.

**Found by** an independent, model-run test of amendments, upgrades and imports.

**How it showed.** An import of changes stalled, was run again, and was followed by the next. When it woke, 3,072 of 4,096 records went back, with status 0.

**Cause.** The command checked the order once, before it wrote. The gateway replaced whatever any import had written last.

**Fix.** Each batch names its bookmark and that record's text. For each replacement the gateway reads the key's newest version, *then* the bookmark, and writes on condition of that version.
A later import moves the bookmark before it writes, so either the check or the condition fails. The bookmark is moved by the same rule, which makes that a compare-and-swap.

A transaction that compares the bookmark was considered, and not built: every replacement would lock one key.

**Cost.** One more get for each replacement. A gateway refuses to replace anything for an older command, and an older gateway refuses the new command's bookmark.

**Limit.** Series of different prefixes or unions have different bookmarks, so where they overlap nothing orders them.

**Test.** `TestALateImportUndoesNothing`.
