# W180: a resumed import with `--overwrite` replaces a user's write that its first run left alone

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It takes an export of more than one batch, which is 32 MiB or about 8,000 records.

**How it shows.** Found by a tester of the import, on real processes. An import with `--overwrite` begins. A user writes one of its keys and has that confirmed, so the first batch leaves it alone.
The import is killed in its second batch, and the same command is run again. It replaces the user's write, reports nothing, and has exit status 0. That was so in three of three runs, and not if the import was not killed.
[The guide](../../docs/use/export.md#importing) says that a key written since the import first began is left alone, even in resumed runs.

**Cause.** `findPlace` ([import.go](../../internal/transfer/import.go)) starts afresh if `--overwrite` is given and the bookmark counts keys that were left alone. That is meant for a run that adds the flag, but holds too if the first run had it.
A fresh start takes a new note of when the import began, and the user's write is older than that.

**Fix.** An import whose bookmark says that it had the flag is resumed.

**Test.** `TestResumedOverwriteLeavesAloneWhatItsFirstRunDid` fails without the fix. The case passes on real processes too.

**Cost.** None.

**Attacked** only in that another tester ran the finder's case again on real processes, once, after the later fixes. It passed.
