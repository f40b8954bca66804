# A Raft that can be replayed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Partly superseded by [verify-then-act.md](verify-then-act.md): a read now waits for an acknowledgement that repeats the root of its result, and not for any later one. The rest stands.

## The problem

A witness must get, byte for byte, the outputs that the server got, starting from any checkpoint. If it ever does not,
an honest server is convicted. etcd's Raft draws random election timeouts, cannot export its volatile state, and
panics or loops on messages that no honest peer would send.

## Options

- **A Raft of our own.** Easy to checkpoint, and unproven.
- **etcd's, with an election at each checkpoint,** so that there is no volatile state to save. Disruptive every few seconds.
- **etcd's, reaching into private fields.** A fork in all but name.
- **etcd's, unmodified, rebuilt through its public API** (chosen; `replica/raft.go` and `replica/rebuild.go`). Only leaders tick. At a
  checkpoint a fresh `RawNode` is shown the previous term, wins this one from invented votes, and is told each
  follower's Match by an invented acknowledgement. That costs one empty entry for each of a leader's checkpoints.

Experiments that preceded the code (v3.7.0) found that ticking followers made 477 of 1,200 faulty runs diverge, and that
5,999 of 6,000 runs with hostile messages panicked or hung without a guard. `replica`'s random and hostile tests now
hold both points.

## Decisions within it

**The live server restores from its own checkpoint's bytes.** Resetting only the Raft node would be cheaper, but any
field left out of the checkpoint would then be a way to convict an honest server. This way such a mistake changes the
live server and the replay alike. It costs reapplying at most 127 entries for each 4,096 logged.

**Reads do not use ReadIndex.** Its counter restarts with each rebuild, so a late acknowledgement could release a
stale read. Every acknowledgement already names the position that it answers, so a read is released by any
acknowledgement, in the same term, of a later position. That survives checkpoints with no extra state, lets an append
serve as a round, and keeps most rounds out of Raft altogether.

**A read's answer is fixed when it is logged,** not when its round ends. Both are linearizable. Only this one lets a
witness know the reply when the server withholds its later inputs, which [lost-logs.md](lost-logs.md) depends on.

**One write is one Raft entry,** so a revision is an index and a value can be stored under it before it commits.
Batching happens in the proposal.

**Empty appends that only announce a commit are dropped.** They would double a write's messages. Acknowledgements
carry the follower's commit index, and the server prompts a heartbeat if a quiet follower stays behind.

**Messages have our own encoding.** Protobuf has many spellings of one message, and a nil field and a zero one differ
in size, which would move the cuts between batches.

**The stream is the Raft log.** A second log would be a second sync or a second thing to keep consistent. A restart
replays the last segment, and refuses to go on if that does not give the stored outputs.
