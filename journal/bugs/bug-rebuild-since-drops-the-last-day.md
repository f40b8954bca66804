# A rebuild stopped short of its archives, and gave a false date

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its scripts are `rebuild-since-drops-the-last-day`, `moved-archive-days-break-the-rebuild` and `one-wrong-clock-spoils-every-rebuild`.

**How it showed.** A rebuild with `--since` two days ago, run a day late, had only a checkpoint. One that was given old days in a second folder went back four days. Both exited with 0, and were dated at the disaster. After one server's clock had been 40 days ahead for some seconds, every rebuild dropped all histories.

**Cause.** The window kept a checkpoint, but not the entries after it. A checkpoint's parent was looked for only in its own folder. The date was the highest of any file, whatever entry the rebuild had reached.

**Fix.** - A rebuild or export [widens its window](../../internal/recovery/archive/window.go) until the entries join a checkpoint.
- Folders whose files follow each other by hash are one archive.
- A rebuild is dated by the mark at the last entry that it has reached, and never by a file from the future. It exits with 1 if a gap has stopped it short.
- An export's default revision counts only marks whose entries are there.

**Cost.** A late window reads some heads twice. The manual had said that two days are enough to keep. They never were, since a checkpoint builds on up to 29 earlier ones, and it now says so.

**What else was tried.** A whole checkpoint each day would make two days enough to keep. It would also write every record again each day, and was not built.

**Test.** `TestAWindowThatBeginsAfterTheLastImageLosesNothing`, `TestDaysThatHaveBeenMovedAwayAreReadAsOneArchive`, `TestARestoreIsDatedByTheEntryThatItReaches`.
