# W138: after a resumed import, later exports leave a key alone

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. An import's write is known as such however that import ends.

**How it shows.** Found by a tester of that fix, on real processes. Users write some keys between two imports of a series. The second import replaces those values, is killed before it has stored their histories, and is run again.
Each later export of those keys then leaves them alone, with exit status 4, though nobody else has written them since. That was 9 keys of 120, and none if the import was not killed. `--overwrite` writes them, and the series then goes on.

**Cause.** The resumed import finds its record written. But a place moves only to the very next write, which is the user's. So the import's own write stays after the place, and `isNew` takes it for a later record's.

**Fix and cost.** Those of [W137](bug-w137-imports-through-two-clients.md). The intent is logged before the write, so no interruption leaves that write unaccounted for.
The second import now replaces the users' values only with `--overwrite`. Without it they stay, and are reported, whether or not it is killed.

**Test.** `TestSeriesGoesOnAfterAResumedImportOfAKeyThatAUserHadWritten`, which [was replaced](replaced-tests.md#imports-that-log-their-intents), since it demanded that a user's write be undone.
On real processes, with `--overwrite` for the import that is killed and not for its next run, two later exports wrote all 120 keys.
