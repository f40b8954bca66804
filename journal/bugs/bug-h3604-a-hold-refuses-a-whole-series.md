# H3604: after a restore, a hold refuses a whole series

> **Current.** Open. Each mend that was weighed needs a new format, or brings a loss back. None was built.

**Found by** an independent, model-run test of [L3601's fix](bug-l3601-a-restore-drops-a-hold.md), which caused it. That fix stays, since the loss was worse.

**How it shows.** A series has passed the hold of another prefix's import, and a restore then loses its last file. When it is imported again, a middle file is refused, and so are all later ones. The refusal asks for a new export.

**Cause.** The series begins again, and its hold stays. A file is judged alone, so nothing shows that later ones will pass the hold.

| Weighed | Why not |
|---|---|
| Let a held file pass if it would change nothing | The marked test would pass. But a file's keys differ as soon as a later file that has survived has changed one, as in most series |
| Let the files pass that end no later than the series had got before the restore | The bookmark must keep that revision, and every gateway must drop it at a new hold. Otherwise: the restore loses a key's change from A to B, the newer import of A is repeated and finds it the same, and the old file writes B |
| Write a held file's key only where the restore has lost that write | A mark does not say which file made it, so a lost write looks like one that a later file has replaced. A history does not tell either, if the value has come back |
| Take the rest of the series as one file | That is sound, and is what the refusal asks for: `export --since` the full export. To merge old files instead would be a new command |

**Test.** `TestAWholeSeriesPassesItsHoldAfterARestore` is marked.
