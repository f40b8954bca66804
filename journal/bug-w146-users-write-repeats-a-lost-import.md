# W146: after a restore, a user's write that repeats an import's lost write is replaced

> **Current.** Open. It is the first limit of [W137](bug-w137-imports-through-two-clients.md)'s fix, in a case that [the guide](../docs/use/export.md#importing) does not allow for.

**How it shows.** Found by a tester of that fix, on real processes. An import changes some keys from "open" to "settled", and ends well. The new union is restored from copies of two ages, which loses some of those writes but not their intents.
A program makes the same change through the importer's gateway, on the condition of the key's revision, and has it confirmed. The series is imported again, and its next export replaces that write, without `--overwrite` and without reporting the key.
That was 4 of 12 such writes, in both of two runs, and none if they had no condition. The guide makes an exception only for an import that is unfinished.

**Cause.** An intent names a write by its request and by the version that it follows. A restore brings that version back, so the intent of a write that was made long ago can be met again.

**What was weighed.** Nothing has been tried. Intents from before a restore cannot simply be dropped, since they tell which of the surviving versions are an import's. A mark in the write itself would change the rules.

**Test.** `TestUsersWriteStaysAlthoughAFinishedImportHadMadeItBeforeARestore`, which is expected to fail.

**What to do.** Import through a client that no program uses. The replaced write is still in the key's history.
