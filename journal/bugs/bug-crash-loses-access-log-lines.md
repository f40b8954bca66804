# A crash lost the access log's lines

> **Current.**

Found by an independent, model-run test: `crash-loses-access-log-lines`.

**How it showed.** A gateway was killed three times under load. 2% of the writes that applied had no line, and most of those had been acknowledged.

**Cause.** A line was made when its call ended, and written up to 20 ms later, unsynced.

**Mend.** A write is sent only once a line with the outcome `sent` is synced. All that wait share one sync. The outcome follows in a second line, as before. A consent's line is synced before it is given out.
Waiting for the outcome's line would have covered only acknowledged writes. A line that a crash has torn is ended before the next is added.

**Cost.** With `--access-log`, each write waits for one more sync and has two lines. While the file cannot be written, writes are refused at once, and no longer after 16 MiB of lines.
After a crash the last writes have a caller, keys and a time, but no revision.

**Tests.** `TestTheAccessLogNamesTheCallerOfEachWrite`, `TestALineIsWholeInTheFileOnceItIsCommitted`.
