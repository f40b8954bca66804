# W147: a record is written twice if a restore brings back an earlier intent for its write

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. A waiver or a restore voids pending intents.

**How it shows.** That fix's model test came upon it, and a tester of the fix showed it on real processes. Some keys held "a", "b" and "a" in the old union. An import of the first record is killed between its intents and its writes.
Another series writes the third, through the same client. A restore from copies of two ages keeps some of those writes, and loses their intents. Both series are imported again.
The first writes "b" over the newer record, and the second then writes that record once more. That was 6 of 12 keys, in both of two runs, and none without the killed import.

The history looks as if each record had been written once. But a reader who has seen the third record then sees the second, and the key stays so until an export with the third is imported. A repeated import is promised to write no key twice.

**Cause.** Both imports log the same request, and the intent that is left says that it stands for the first record.

**Fix.** That of [W146](bug-w146-users-write-repeats-a-lost-import.md). The intent that comes back is pending, so it counts for nothing, and the key is left alone and reported. Deleting intents can still do the same harm: [W152](bug-w152-pending-intent-is-deleted.md).

**Tests.** `TestRecordIsWrittenOnceAlthoughARestoreBringsBackAnEarlierIntent` fails without the fix. The model test has its strict check again.

**Cost.** As for W146.
