# P5: a liar that hides its log is not proven guilty

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open, as no proof can exist; the liar ends suspected, or with an admission on its record.

**How it shows.** A rogue signs a false message at a position that no witness has verified, and then says that it has lost its disk. Nobody acts on the message. There is no proof.

**Why there can be none.** The witnesses hold a verified log up to some position, and one signature beyond it. Whether the entry is false depends on the inputs between the two, which only the signer had.
An honest server can log inputs, send what follows from them, and lose its disk before its feed is delivered. It leaves the same behind: a verified log, a signature beyond it, and no way to show what lay between.
A verifier sees only the file. To convict on that one would convict this honest server too, which P4 forbids.

**What else was weighed.** Sending the feed with each message is done already, but a rogue can leave it out, and an honest server's can be lost on the way. A few messages could follow from no inputs at all, and
might be convicted by their content; a rogue would then choose among the rest. Counting an admission as guilt would frame every server that loses a disk.

**What holds.** The message has no effect. Its signature is [kept](strays.md) and challenged for, so the liar shows the log, which is a proof, or stays suspected, or has an admission of loss on its record for good.
`TestLiarThatHidesItsLogAdmitsALossOrIsSuspected` demands that. `TestBugLiarThatHidesItsLogIsNotProvenGuilty` demands the proof, and is expected to fail.
