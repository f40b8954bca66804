# W152: a record can be written twice if its intent is deleted while its write is on its way

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. No user's write is undone. It is what remains of [W147](bug-w147-restore-brings-back-an-earlier-intent.md).

**How it shows.** Found by the developer of that fix, in a test with a union in memory. A key held "a", "b" and "a". An import of the third record is killed with its put on the way, and somebody deletes the key's intents.
An import of the first record logs the same request, through the same client, and only then does the put arrive. It counts as the first record's, so the second follows it, and the third is written again.

**Cause.** The union is then exactly as if the first record's put had arrived. No import can tell the two apart.

**What was tried.** Sealed intents close the case if the first import lives to see its answer. To believe no pending intent would close the rest, but then every import that is killed would leave keys behind until `--overwrite` is given, which also replaces users' writes.
A mark in the write itself would change the rules.

**Test.** `TestRecordIsWrittenOnceAlthoughItsPendingIntentIsDeleted`, which is expected to fail.

**What to do.** Keep `.imported/intents/` until the last import, as [the guide](../../docs/use/export.md#importing) says.
