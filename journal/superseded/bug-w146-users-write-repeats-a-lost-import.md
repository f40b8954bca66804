# W146: after a restore, a user's write that repeats an import's lost write is replaced

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. After a waiver or a restore, only an intent that names the very version counts.

**How it shows.** Found by a tester of that fix, on real processes. An import changes some keys from "open" to "settled", and ends well. The new union is restored from copies of two ages, which loses some of those writes but not their intents.
A program makes the same change through the importer's gateway, on the condition of the key's revision, and has it confirmed. The series is imported again, and its next export replaces that write, without `--overwrite` and without reporting the key.
That was 4 of 12 such writes, in both of two runs, and none if they had no condition. The guide makes an exception only for an import that is unfinished.

**Cause.** An intent names a write by its request and by the version that it follows. A restore brings that version back, so the intent of a write that was made long ago can be met again.

**Fix** (`internal/transfer/intent.go`). An intent is *pending* until its write is made. The import then *seals* it: it names the version by its hash, which no repeated request has.
The name of a pending intent includes the importing union's last waiver or restore, so the next one voids it. A resumed import seals a pending intent that it finds met, once it has seen that no waiver has come.

**Tests.** `TestUsersWriteStaysAlthoughAFinishedImportHadMadeItBeforeARestore` and, in `TestRulesOfIntents`, "a restore brings back a pending intent" fail without the fix. The model test no longer excuses such a write.

**Cost.** Two more reads and one more write for each record. The format of intents is now 2, and a key that has only those of format 1 is left alone until `--overwrite` is given.
So is a key whose intent had not been sealed when a waiver came, or in the copy that was restored.

**Attacked** by a tester, on real processes. The cases of W146, W147, W148, W150 and W151 pass. So did a series that was imported again after a restore to just after its deletes, and 9,000 records with three kills and a server's crash.
So did two series at once, killed at random beside a user. [W180](bug-w180-resumed-overwrite-begins-anew.md) was found, which is older than this fix.
