# L72: a stamp outlasted a run that kept none

> **Superseded** by [bug-l161-stamp-of-a-third-user.md](bug-l161-stamp-of-a-third-user.md): a server no longer runs with a directory that it cannot use. [L170](bug-l170-stamp-in-an-earlier-directory.md) narrows the limit.

**How it showed.** In a test with real files. A server that refuses its `--run-dir`, as when another user can write to it, runs on without a [stamp](doubts.md), and may sign moves. It left the last stamp there.
Once the directory was mended, that vouched for an image from before those moves.

**Fix.** Such a start deletes the stamp and the token, if it can.

**Limit.** It cannot delete them from a directory that it is no longer given, or cannot write to. That is [L48](bug-l48-machine-goes-back-with-its-memory.md). The default differs under systemd and by hand, so set `run-dir` if you start one server in both ways.

**Cost.** None.

**Test.** `TestStampOutlastsNoRunThatKeptNone`.

**Attacked since** by reading only, which found nothing beyond the limit.
