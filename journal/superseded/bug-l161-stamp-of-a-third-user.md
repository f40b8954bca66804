# L161: a stamp that a third user owned was passed over

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** It is what remained of [L160](bug-l160-stamp-that-a-group-may-write.md), whose developer named it. A tester of that fix showed it, on real processes.
The run is that of [L151](bug-l151-stamp-in-a-read-only-directory.md), but the two directories and their files belong to another user for one run, and are then given back.
The servers warned and started. Both disks later went back, a waiver left out the third holder, and a read that missed a confirmed write was confirmed.

**Cause.** A server ran on with a `--run-dir` that it could not use, and guessed whether what was left there could count later. [L72](bug-l72-stamp-outlasts-a-run.md), L151 and L160 each mended one guess.

**Fix** (`useToken` (`internal/server/token.go`)). It no longer guesses. It starts only if the directory is its user's alone, is outside the data directory, and lets it delete the token and open the note of its batches for writing.
Every batch then outdates all earlier images. The error says what to do. [L170](bug-l170-stamp-in-an-earlier-directory.md) covers a start with another directory.

**Cost.** A server that used to warn now stays down. A local user who makes the default directory in `/dev/shm` first can keep it down, until it is given another `--run-dir`. The systemd unit's directory is not open to that.

**Tests.** `TestServerDoesNotStartBesideAStampThatAThirdUserOwns` and `TestStampOutlastsNoRunThatKeptNone`. Both fail without the fix, as root and as another user.
On real processes the first case lost the write before the fix, and is now refused. So are a directory of root's, a read-only one, one that its group may write to, and one whose note cannot be opened.

**Attacked.** Another tester read it, and reran two cases on real processes: a directory of a third user's, and one that its group may write to. Both starts were refused. No new case was run.
