# H61: a checkpoint ends a candidacy

> **Current.** Open.

**How it shows.** In an attack on [H16b](bug-h16b-checkpoints-before-the-first-commit.md). A rogue votes for nobody. Whenever an honest replica asks for pre-votes, the rogue's client sends it enough reads to fill its segment, before the other honest replica has answered.
No leader is elected for as long as that goes on, and nobody is blamed.

**Cause.** A checkpoint rebuilds Raft from what it holds. That says whether the replica leads, but not that it stands. So the answer finds a follower, which ignores it.

**What is to be done.** The checkpoint should say that the replica is a candidate, or has asked for pre-votes, and the rebuild should restore that. It changes the format of evidence and the model, and was not tried.
Two smaller ways were weighed. To hold calls back during an election leaves the rogue its challenges, which must be logged. To let any vote of the present term elect a follower lets an old vote re-elect a leader that has stepped down, and so lengthen its [tail](bug-h15-kept-behind-never-votes.md).

**What to do.** `status` names the shard, with the reason `election`. Revoke the client, and evict the server of its firm.

**Test.** `TestCandidateOutlastsAFloodOfCalls` is marked as expected to fail.
