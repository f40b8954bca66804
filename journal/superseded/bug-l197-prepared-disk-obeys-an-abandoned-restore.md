# L197: a server on a prepared disk obeys a restore that the firms have abandoned

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. Destroy every file with a signed restore that you do not use.

**How it shows.** It is what is left of [L173](bug-l173-server-obeys-an-abandoned-restore.md), and the developer who fixed that found it. A server is started on the file with the restore,
either on a backup, or for the first time since `backup --keep-disk` described its disk. If a shard's three seats have all moved since the restore was signed, its confirmed writes since then are lost.

**Cause.** That is exactly step 4 of a restore. Neither the disk nor the file says that the firms have changed their minds.

**The attempt.** L173's fix lets the disk decide. That ends the loss for disks in use and for empty ones, and the test here shows that it cannot for these. The other ideas were not built.

- A flag of `serve`. The documented steps would no longer work as they stand, and whoever believes that the restore is on would give it.
- A server refuses a restore if its disk knows a later move. This server was down, and knows of none.
- A server asks the others first, and goes on only if servers of two more firms were started on the restore too, or refuses if one shows it a later move. This is the one that is left to try. It needs an exchange before the start, which the protocol lacks.

**Test.** `TestPreparedServerThatStartsOnAnAbandonedRestoreLosesNoConfirmedWrite`, which is expected to fail.
