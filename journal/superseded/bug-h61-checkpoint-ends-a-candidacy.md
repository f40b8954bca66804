# H61: a checkpoint ended a candidacy

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A checkpoint holds a candidacy, and a transfer of the lead.

**How it showed.** In an attack on [H16b](bug-h16b-checkpoints-before-the-first-commit.md). A rogue voted for nobody. Whenever an honest replica asked for pre-votes, the rogue's client sent it enough reads to fill its segment, before the other honest replica had answered.
No leader was elected for as long as that went on, and nobody was blamed.

**Cause.** A checkpoint rebuilds Raft from what it holds. That said whether the replica leads, but not that it stands. So the answer found a follower, which ignored it.

**Fix.** Anyone can bring on a checkpoint in every round trip, so whatever takes a round trip must outlast one. We went through all that Raft keeps in memory (`replica/rebuild.go`):

| State | At a checkpoint |
|---|---|
| Asking for pre-votes, or for votes | Now kept. The fresh Raft stands again, and its requests are dropped. A restart or a new roster still ends a candidacy |
| Votes that were granted | There are none to keep: of three seats, the first vote wins |
| Votes that were refused | Forgotten. The candidate only waits longer |
| A transfer of the lead | Now kept, with its ticks, so that checkpoints neither end it nor prolong it |
| The empty entry of a rebuilt leader | Not added during a transfer. It kept the successor an entry behind, or cost it the old leader's vote |
| Reads and results that wait, and each follower's progress | Kept already |
| A probe | Its answer counts already, since H16b |
| How long a leader has gone unanswered | Forgotten. A rogue can reset that anyway, by answering |

Only ticks end a transfer now. The server put those off while reads were being answered, so a successor that never stood could have had writes refused for good. It now ticks throughout a transfer.

**Not chosen.** To hold calls back during an election leaves the rogue its challenges, which must be logged. To let any vote of the present term elect a follower lets an old vote re-elect a leader that has stepped down, and so lengthen its [tail](bug-h15-kept-behind-never-votes.md).

**Tests.** `TestCandidateOutlastsAFloodOfCalls`, `TestReadsDoNotProlongATransfer`, and the scenarios `candidacy-across-checkpoints` and `transfer-across-checkpoints`.

**Cost.** The rules changed, and a checkpoint has three more bytes. On a busy shard a transfer that fails refuses writes for its whole second, where a checkpoint used to cut it short.

**Attacked, and held.** 400 random runs put checkpoints on the steps of elections and transfers, amid lost frames, restarts and lost disks. Every log replayed cleanly, no term had two leaders, and every shard served again.
`TestCheckpointsAmidElectionsAndTransfers` keeps four. `TestInventedRolesInACheckpointStopNoVerifier` replays from every leader, candidacy and transfer that a checkpoint can name.
`docs/verify.py` reads only a checkpoint's first bytes, so the new fields are nothing to it.
