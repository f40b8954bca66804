# W181: an older record that is imported between another import's two reads stays, and neither says so

> **Current.** Open. No user's write is undone. It is what remains of [W151](bug-w151-two-imports-at-once.md).

**How it shows.** Found by a tester of that fix, on real processes. A key went from "a" to "b" and back, and two series overlap. The import of the third record reads the key's newest version, and finds "a".
Its read of the intents is slow, and meanwhile the other series writes "b". Both have exit status 0, and the key keeps "b". That was so in three of three runs, and not if one import ran after the other.

**Cause.** Sealing removes the pending intent by which `trySet` ([once.go](../internal/transfer/once.go)) would have learnt of the other write. It then goes by a version that is no longer the newest.

**Test.** `TestNewerRecordStaysAlthoughAnOlderIsWrittenBetweenTwoReads`, which is expected to fail.

**What to do.** Import overlapping series one after the other. The next export of the older series also mends the key.
