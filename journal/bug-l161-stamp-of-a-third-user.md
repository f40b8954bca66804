# L161: a stamp that a third user owns is passed over

> **Current.** Open. Empty a `--run-dir` when you give it back to the server's user.

**How it shows.** It is what remains of [L160](bug-l160-stamp-that-a-group-may-write.md), whose developer named it. A tester of that fix showed it, on real processes.
The run is that of [L151](bug-l151-stamp-in-a-read-only-directory.md), but the two directories and their files belong to another user for one run, and are then given back.
The servers warned and started. Both disks later went back, a waiver left out the third holder, and a read that missed a confirmed write was confirmed. With root as that user, the start was refused.

**Cause.** [`removeLeftover`](../internal/server/token.go) passes over a file of any user but the server's and root, so that nobody can stop a server by planting one. Such a stamp counts again once its owner is changed back.

**What is left to try.** No fix has been tried. The start could be refused if the file holds the very stamp that is on the disk, but the server may be unable to read it. Or it could be refused for any owner, which would let a local user keep a server down.

**Test.** `TestServerDoesNotStartBesideAStampThatAThirdUserOwns`, which is expected to fail. It shows only the start, and is skipped unless it runs as root, since nobody else can give a file away.
