# L48: a machine that goes back with its memory forgets a move unseen

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. No fix is possible, short of asking the arbiter before every confirmation.

**How it shows.** As [L27](bug-l27-a-forgotten-move.md), but B's old disk comes with its [stamp](doubts.md). That takes a snapshot of a running machine's memory, a machine from which the server was moved and that has not rebooted, or a `--run-dir` that is in the image, or was [out of the server's sight](bug-l170-stamp-in-an-earlier-directory.md) for a run.

Such a disk also passes for current [beside a waiver](bug-l126-waiver-beside-a-disk-with-its-stamp.md) that leaves out the last honest copy.

**Why it stays.** A machine that is resumed from a snapshot is in just the state of one that was paused, and C and the clients have seen the same in both cases. A pause may come between any two instructions.
So each confirmation would need a fresh word from the arbiter, and one dead server would stop them all, with no other fault.

**Meanwhile.** Never resume a server from a snapshot of memory: boot it. Keep `--run-dir` in memory, and empty it on a machine that the server has left. With `--run-dir ""` every start doubts.

**Test.** `TestMachineThatGoesBackWithItsMemoryHidesNoConfirmedWrite`, which is expected to fail.
