# L160: a stamp that its group could write to was passed over

> **Superseded** by [bug-l161-stamp-of-a-third-user.md](bug-l161-stamp-of-a-third-user.md): a server no longer runs with a directory that it cannot use. [L170](bug-l170-stamp-in-an-earlier-directory.md) narrows the limit.

**How it showed.** A tester of the fix of [L151](bug-l151-stamp-in-a-read-only-directory.md) found it, on real processes. The run was the same, but the directory and its files were also made writable by their group.
The servers started, and a read that missed a confirmed write was confirmed.

**Cause.** A stamp that could not be removed stopped the start only if nobody else could write to it. Once the directory is mended, it counts whatever its mode.

**Fix** (`removeLeftover`). Only the owner matters, which may also be root.

**Test.** `TestServerDoesNotStartBesideAStampOrTokenThatItCannotRemove`. Root's case has no test.

**Cost and limit.** As for L151. A stamp that has been given to a third user is passed over too, so empty such a directory when you mend it.

**Attacked** by another tester, on real processes. The start was refused in its own case, and when root owned the directory. A third user's stamp got round it, which is [L161](bug-l161-stamp-of-a-third-user.md).
