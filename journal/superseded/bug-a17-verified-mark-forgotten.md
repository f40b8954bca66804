# A17: a witness forgot a signature that it had verified

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Each batch stores all that it has verified.

**How it showed.** A rogue showed its witnesses two branches, by signatures that came with no message. Both verified theirs, and lost power within five seconds. There was no proof.
`TestForkIsProvenWithNoHelpFromTheRogue` had that case, and passed only because a periodic save fell before the crash.

**Cause.** A batch stored the verified log only if it acted on a message. But a signature that agrees with the replay has yet to be compared with the other witness, and so [must be kept](strays.md).

**Fix.** Whatever is verified goes into the journal (`internal/witness/journal.go`) with that batch, and a tick ends the batch if there is any.

**Test.** The case "after both crash within a tick" of that test.

**Cost.** A row of digests and a signature for each mark, and at a light load up to one more sync in each tick. An idle shard has no marks, and writes nothing.
