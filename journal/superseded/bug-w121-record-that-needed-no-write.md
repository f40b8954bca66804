# W121: a series that was imported again undid a user's write

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed, but no longer in this way: the intents of [W137](bug-w137-imports-through-two-clients.md) have replaced the rule below. Its tests remain.

**How it showed.** Found by a tester of the fix of [W105](bug-w105-overtaken-version-stops-an-import.md), on real processes. It is older than that fix.
Three exports had a balance at 1, at 1 again, and at 3. Users then wrote it in the new union, which was restored from copies of two ages: the balance kept the user's write, and its imported history went back to the first export.
The series was imported again, as the guide says. It wrote 1 and then 3 over the user's value, in 6 keys of the 14 that had outlived the restore.

**Cause.** The second record had needed no write, so its only trace was in the history. With that lost it looked new, and the key had not had it after the place. Its write moved the place past the third record's, which then looked new too.
The delete of a key that had never been written did the same.

**Fix** (place.go, `isNew`). Unless the series is [unbroken](bug-w106-shortened-history-stops-an-import.md), a record is not new if the key was so at its place. A key with no place counts as having been absent.

**Tests.** `TestImportsOfKeysThatComeAndGo`: "a value needed no write" and "a delete needed no write".

**Cost.** In a series that is not unbroken, two more cases are reported and left alone, until `--overwrite` is given: a key that a user has changed, if the export repeats its last imported value; and a key with no place, if the export deletes it.

**Attacked** by another tester, on real processes. Its own case held. A record that had been left alone got round it, which is [W136](bug-w136-record-that-was-left-alone.md).
