# W137: an import through another client can undo a user's write

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: An import replaces only a version that a logged intent shows to be an import's write of an older record.

**How it shows.** It is what remains of [W135](bug-w135-older-record-after-an-unfinished-import.md) and [W136](bug-w136-record-that-was-left-alone.md), whose developer named it. A tester of their fix showed both cases, on real processes.

- The unfinished import of W135 goes through another firm's gateway. The overlapping series then writes 50 and 100 over a user's confirmed 0, and reports nothing.
- After the restore of W136, the series is imported again through another firm's gateway. It undid 28 of the 64 users' writes that had outlived the restore, and did not report those.

With one gateway neither undid any.

**Cause.** The importer guessed whose a version was, by its value, its condition and its client. Another importer's write looked like a user's, which a newer export was meant to replace.
Five fixes had each refined that guess, and each had left or caused another bug.

**Fix** (`internal/transfer/intent.go`, `internal/transfer/once.go`). The guess is gone, with the history's place and the bookmark's unbroken series. Before each write an import logs an *intent*, in a record of its own for each key.
That names the write by the hash of the version that it follows, its client, its condition and its value, and says which record it stands for.

| A key's newest version is | An export that continues another |
|---|---|
| None | Writes its record |
| Named by an intent, for an older record of the same union | Replaces it |
| Anything else | Leaves it alone, and reports it |

So the loss of any record under `.imported/` can only leave a key alone. A version that needs no write comes to stand for the newer record, if it is an import's or `--overwrite` is given.

**Tests.** `TestOlderRecordDoesNotFollowAnotherClientsUnfinishedImport` and `TestRecordThatWasLeftAloneIsNotWrittenThroughAnotherClient` fail without the fix.
So do 9 of the 16 runs of `TestImportsReplaceOnlyTheirOwnOlderWrites`, a model test (`internal/transfer/model_test.go`) with three clients, three series that overlap, interruptions, late writes, users' writes, deleted notes and uneven restores.
With the fix one of 1,900 more runs (`-model-source`, `-model-seeds`) failed, and showed the second limit below. On real processes both cases now undo no write, where the build before undid 1 of 1 and 29 of 64.

**Cost.**

- One more record for each key, and one more read and write for each record. A key that is replaced takes fewer reads than before.
- An export taken with `--since` no longer replaces a user's write, nor takes over `--overwrite` from the one before it.
- A key is left alone until `--overwrite` is given if its intents are deleted, or restored further back than the key. So is one that an earlier build imported, one that a user wrote first with the export's value, and one that a restore takes back by 32 intents or more.

**Limits.** A program may send the very request that an import has logged and not made, through the same client. Nothing tells the two apart, and the key is as that import would have left it. It counts as the import's.

So too, one client may log the same request for two records with one value, if the first write was never made or was lost. If a restore then loses the later intent, the write counts as the earlier record's, and those in between may follow it.
The key's history is then just as if each record had been written once and in order, and no user's write is undone. Only a mark in the write itself could tell the two apart.

**Attacked**, by a tester who wrote none of it, on real processes. Two series ran at once through two firms, beside a user and a server's crash, and their imports were killed over 50 times.
None of 48 users' writes was undone, no record was written twice or out of order, and every imported history was whole. Odd keys, empty and 1 MiB values, and the guide's steps after a restore held too.

All four of these have since been fixed.

- The first limit breaks no promise for an unfinished import, which the guide excepts. After a restore it holds of a finished one too: [W146](bug-w146-users-write-repeats-a-lost-import.md).
- The second breaks the promise that no key is written twice: [W147](bug-w147-restore-brings-back-an-earlier-intent.md).
- A delete of a key that was never written logs no intent. So an older export of another prefix brings that key back, with exit status 0, even with a value that a restore has undone. The build before did so too: [W150](bug-w150-older-export-brings-back-a-deleted-key.md).
- Two series that run at once can leave the older record, both with exit status 0. A key goes from "a" to "b" and back. One import finds "a" and ends while the other's "b" is on its way. That series' next export mends it. The build before did so too: [W151](bug-w151-two-imports-at-once.md).
