# L151: a stamp that could not be removed vouched for an old image

> **Superseded** by [bug-l161-stamp-of-a-third-user.md](bug-l161-stamp-of-a-third-user.md): a server no longer runs with a directory that it cannot use. [L170](bug-l170-stamp-in-an-earlier-directory.md) narrows the limit.

**How it showed.** A tester of [L126](bug-l126-waiver-beside-a-disk-with-its-stamp.md) found it, on real processes. Two holders ran once with a `--run-dir` that they could not write to, and helped to confirm a write.
The directories were mended, both disks went back to images from before that run, and a waiver left out the third holder. A read that missed the write was confirmed. With writable directories the shard waited for the third.

**Cause.** A server that cannot use the directory deletes the stamp and the token that are there, and runs without. It ignored a failure to delete them. So they, and the number of the last batch, still matched the old image.

**Fix** (`removeLeftover`). The server does not start while a stamp or token of its own is there and cannot be deleted. A running server already stopped for that.

**Test.** `TestServerDoesNotStartBesideAStampOrTokenThatItCannotRemove`. On real processes the start is now refused, after a planned stop and after a crash.

**Cost.** Such a server stays down until the directory is mended.

**Limit.** It cannot see into a directory that it may not search, or that is not mounted. Empty such a one when you mend it, as when you change `--run-dir` ([L48](bug-l48-machine-goes-back-with-its-memory.md)).

**Attacked** by another tester, on real processes. Its own case held. A stamp that its group may write to got round it, which is [L160](bug-l160-stamp-that-a-group-may-write.md).
