# W181: an older record that is imported between another import's two reads stays, and neither says so

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. No user's write is undone. It was what remained of [W151](bug-w151-two-imports-at-once.md).

**How it shows.** Found by a tester of that fix, on real processes. A key went from "a" to "b" and back, and two series overlap. The import of the third record reads the key's newest version, and finds "a".
Its read of the intents is slow, and meanwhile the other series writes "b". Both have exit status 0, and the key keeps "b". That was so in three of three runs, and not if one import ran after the other.

**Cause.** Sealing removes the pending intent by which `trySet` (`internal/transfer/once.go`) would have learnt of the other write. It then goes by a version that is no longer the newest.

**Fix.** Before it counts a key as being as in the export, an import reads its newest version again, and starts over if that has changed. A later write finds the seal.

**Test.** `TestNewerRecordStaysAlthoughAnOlderIsWrittenBetweenTwoReads` fails without the fix. The case passes on real processes too.

**Cost.** One more read for each such key.

**Attacked** only in that another tester ran the finder's case again on real processes, once, after the later fixes. It passed.
