# A1: a new key on its old directory got an honest server convicted

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. After `rotate-key`, a server was started with its new key on its old directory. In seat 0 it signed the old key's entries when a rogue asked for them, which was a valid proof against it. In another seat it stopped for good.

**The cause.** The directory was labelled with its server's name, which outlives a key.

**The fix.** Every label has the member's number, its key and the union (`internal/server/recovery.go`), and `init` writes it too. To name the key only after a rotation was not the whole rule:
a dropped amendment and its replacement can give one name another key or number, with no rotation in either file.

**Tests.** `TestBugNewKeyOnAnOldDiskIsFramed` and `TestBugNewKeyOnAnOldDiskStopsOnceItHasASeat`, which also try the old key and a stale charter on the new directory. `TestNewKeyIsRefusedTheDirectoryOfAFounderThatNeverRan`, `TestDirectoryIsRefusedUnderAnotherMemberNumber`.

**The cost.** The label's format has changed, so earlier directories are refused.

**Attacked since.** A rogue challenged a server for each of its streams while it kept an old log during a refill, after a restart, and after a waiver took it back to that log. It signed no fork and no deviation, and a new key was refused that directory: `TestOldLogFramesNobodyWhateverIsAskedOfIt`.
