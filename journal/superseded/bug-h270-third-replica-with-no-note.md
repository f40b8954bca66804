# H270: true reads of a waived server are given up if the third replica was behind, or restarts

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. No write is lost, and no answer is wrong. It is what is left of [H256](bug-h256-reads-of-a-waived-signer.md), and was set apart by the developer who fixed that.

**How it shows.** A waiver replaces a server that has signed a read, and the key has changed since. The read is given up if the third replica restarts between the waiver and the client's report, or is replaced too.
So it is if that replica had yet to catch up with the read when it learnt of the waiver, or with a later one of that server's which the client reports with it.

**Cause.** Only the third replica's note of what it could confirm before the waiver shows that the read was recent. That note is in memory, and a replica that was behind has nothing to note.

**What was weighed.** Neither has been built. To store the note would mend the restart, but changes the witness's rows on disk. For a replica that was behind, the waiver would have to name a cut, as a move does.
Its signers may know nothing of the log, and it would be a change of the rules.

**Test.** `TestReadThatADeadServerSignedIsConfirmedThoughTheThirdRestartsAfterItsWaiver`, which is expected to fail.

**What to do.** Read those keys again.
