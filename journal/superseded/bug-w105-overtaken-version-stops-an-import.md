# W105: an import of changes left old values, with no fault at all

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed, but no longer in this way: the intents of [W137](bug-w137-imports-through-two-clients.md) have replaced the rule below. Its tests remain.

**How it showed.** Found by a tester of the clients, on real processes. A union was moved by the guide, under writes. One export with `--since` was larger than a batch of the import, and slow enough to read its heads twice.
Its import left about one key in twenty alone, as if somebody had written those in the new union. Nobody had.

**Cause.** A version that is overtaken during an export gets no write, but enters the imported history with its batch. The rule of [W54](bug-w54-import-writes-a-record-twice.md) took the newest version there for what the last import had written,
and compared positions and counts of values in the two histories. Any value that the key had had before then looked written. [W106](bug-w106-shortened-history-stops-an-import.md) and [H106](bug-h106-lost-write-of-a-recurring-value.md) are of the same rule.

**Fix** (place.go). The history's voucher now has a *place*: the revision of the write that stands for the newest record. It is in the condition of the voucher's write, so no layout has changed.

| The record is | It is written if |
|---|---|
| New to the history | The key has not had it after the place |
| The history's newest | The key has not had it at the place or after, and is as an older version left it |
| An older one | The key has never had it, or a later one that the history has, and is as an older version left it, if the history still has those |

The place moves to a write that the import has just made. Otherwise it moves only to the very next write, if that has the record's value. So a history that is lost and built again accounts for nothing that it has not seen.

**Tests.** `TestImportsOfKeysThatComeAndGo`: "a key is overtaken in its export" fails without the fix. "A history is lost with the bookmark" holds what the counting used to catch.

**Cost.** One or two more reads of a key's history for each record that is not written. A voucher from an earlier build has the place 0, so a value that recurs in a series begun by that build is reported and left alone.

**Attacked** by another, on real processes. Random series of puts and deletes over 600 keys, with four states that recur and imports that were killed and resumed, left every key right. Importing all again undid no write of a user. With histories taken further back than their keys, it found [W121](bug-w121-record-that-needed-no-write.md).
