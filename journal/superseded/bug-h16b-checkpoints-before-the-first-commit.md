# H16b: checkpoints kept every leader from its first commit

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A checkpoint neither unseats a leader that has just been elected, nor makes it deaf to a follower.

**How it showed.** Anyone who sends a replica requests or messages can choose when its segment is full. A rogue had two ways to stop a shard by that, for as long as it liked and with no blame.

- It left both others a long tail, and brought on one checkpoint after each election. The winner stepped down. The honest replicas held those terms against each other, and paused their elections.
- It left one replica an entry behind, and brought on a checkpoint in every round trip of the next leader. That follower was never sent the entry.

**Cause.** A checkpoint rebuilds Raft, and a leader that is rebuilt adds an empty entry. So on a long tail it stepped down. And it then probes its followers at the new end of its log, while Raft heeds only the rejection of the latest probe.

**Fix.** On a long tail, a leader whose only entry is that of its election drops the entry before the rebuild, which adds the very same. A rejection from a follower that has yet to match counts as one of the latest probe.

**What was left.** A checkpoint still ended a candidacy, until the fix of [H61](bug-h61-checkpoint-ends-a-candidacy.md).

**Tests.** `TestLeaderThatIsElectedOnALongTailOutlastsACheckpoint`, `TestFollowerThatIsBehindIsFoundAlthoughCheckpointsOvertakeItsAnswers`. They ask for the checkpoints directly, in place of the traffic.

**Cost.** The rules changed. No tail grows faster than it did.
