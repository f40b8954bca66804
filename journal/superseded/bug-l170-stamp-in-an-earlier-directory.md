# L170: a stamp outlasted a run with another `--run-dir`

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** It was a stated limit of [L72](bug-l72-stamp-outlasts-a-run.md). The developer of [L161](bug-l161-stamp-of-a-third-user.md) showed the loss, on real processes.
Two holders ran once with another `--run-dir`, as a start by hand has in place of systemd's. Both went back to earlier images and to their first directories, and a waiver left out the third holder. A read that missed a confirmed write was confirmed.

**Cause.** Nothing outdated the stamp in the first directory.

**Fix** (`switchRunDir` (`internal/server/token.go`)). A file in the data directory names the last run directory. A start with another, or with none, first deletes the stamp and the token there. It is refused if it cannot show that they are gone.

**Cost.** One small file, `run-dir`, which earlier programs ignore. A server that changes back to a directory has no stamp there.

**Limit.** A server cannot delete what it cannot know of: files on another machine, in a directory that was moved away or mounted over for a run, or in one that its disk does not name, because disk and `--run-dir` were changed at the same start.
Such a start looks like one after a reboot. If those files come back together with the old disk, that is [L48](bug-l48-machine-goes-back-with-its-memory.md).

**Tests.** `TestStampOutlastsNoRunWithAnotherDirectory` and `TestServerDoesNotStartWhileItCannotSeeItsLastStamp`. On real processes the shard now waits for the third holder and keeps the write, also after a run with `--run-dir ""`.

**Attacked.** By another tester, on real processes: a run with another directory, with none, and with the same path as a link to another. Each time the shard waited for the third holder and kept the write. The stated limit was not tried.
