# W138: after a resumed import, later exports leave a key alone

> **Current.** Open. It came with the fix of [W135](bug-w135-older-record-after-an-unfinished-import.md). The key is reported, and no write is undone.

**How it shows.** Found by a tester of that fix, on real processes. Users write some keys between two imports of a series. The second import replaces those values, is killed before it has stored their histories, and is run again.
Each later export of those keys then leaves them alone, with exit status 4, though nobody else has written them since. That was 9 keys of 120, and none if the import was not killed. `--overwrite` writes them, and the series then goes on.

**Cause.** The resumed import finds its record written. But [a place](../internal/transfer/place.go) moves only to the very next write, which is the user's. So the import's own write stays after the place, and `isNew` takes it for a later record's.

**What is left to try.** No fix has been tried. In an unbroken series, the place could move past writes that do not look like an import's. W135's fix is kept, since that bug undid a write and reported nothing.

**Test.** `TestSeriesGoesOnAfterAResumedImportOfAKeyThatAUserHadWritten`, which is expected to fail. It passes without W135's fix.
