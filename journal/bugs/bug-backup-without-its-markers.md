# A damaged backup that had lost both markers was not refused

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `backup-without-its-markers`.

**How it showed.** `backup.json` and `0-backup` were removed, and a bit of the records was flipped. The server started, and said nothing.

**Cause.** Only those two files told a copy from a server's own disk, and the store needs neither.

**Fix.** An unused copy also has a line in the file that names its format, and a folder without that file is refused. First use empties it. Earlier programs look only at the name.

**What else was weighed.** A third marker could be lost like the others. A row in the store can be read only by opening the store, which changes the files that are to be checked.

**Cost.** None that we know of. Backups by earlier programs have no such line.

**Test.** `TestACopyThatHasLostBothMarkersIsRefused`.
