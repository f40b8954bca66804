# L24 and L25: a branch that a move had left behind still won after a waiver

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Two ways round the fix of [L17](bug-l17-leavers-lost-branch.md).

**How it showed.** As there, a rogue forked, a seat moved on one branch, and writes were confirmed on that. The other branch reached a later term. No disk was lost, and a waiver undid those writes.

- L24: the rogue itself started from the other branch, by a checkpoint that the leaver had certified. It was elected, and both honest replicas gave way, with no proof.
- L25: the successor had led a still later term, and committed nothing in it. So the leaver did not give way, and the empty third replica elected it.

**The cause.** Only the holder of the lost branch applied the rule, and a rogue does not. And it compared the ends of the two logs, though a leader's uncommitted tail is in no floor.

**The fix.** Under a waiver that it has yet to enact, a replica also hears nothing from a peer whose log could win over its own, and lacks its last move (`internal/server/opening.go`).
Both go by what the log with the later move has committed. A log that holds all of that is no rival.

**Tests.** `TestRoguesLostBranchWinsNoElectionAfterAWaiver`, `TestLeaversLostBranchIsComparedWithWhatIsCommitted`.

**The cost.** None without a fork. A rogue that brings such a branch has the shard wait for a waiver that unseats it, as it can by silence.
