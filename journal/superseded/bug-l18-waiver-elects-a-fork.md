# L18: under a waiver a rogue's fork undid confirmed writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** A rogue kept a side branch of its stream, with a longer log, that only an outside witness had signed. A write was confirmed on the other. One honest replica lost its disk, and the firms signed a waiver
that kept every seat. The rogue started from the side branch, and won the election. The other honest replica gave way, and no server had the write any more. There was no proof.
A former holder could do the same with a branch from before its move, by saying that it had kept a copy, so that `status` named it for an empty seat.

**The cause.** A waiver excused every difference between logs, and grants under it named no [anchor](descent.md).

**The fix.** A waiver is no reason, alone, to give up what is committed (`internal/server/yielding.go`).

- Grants under a waiver name their anchors. So an uncommitted fork is cut off as its holder joins, and an empty replica takes no log that misses an honest holder's commit. Such an anchor ends when its issuer
  asks to join as one that has lost data, which a join request now says.
- A replica gives way under a waiver only if one of three things explains it. The leader's log has gone on by a move or a waiver that its own lacks. A third holder of its log's roster is proven guilty.
  Or the leader has every write that it has committed.
- That last is for an old disk, which is further behind than the leader's strides reach. A rogue can say the same, so the replica follows the shard's versions back from the offer, and must find its own newest.

A restore was a fourth, until [L34](bug-l34-restore-elects-a-fork.md), and the second needs [L35](bug-l35-copy-of-a-lost-branch.md). Otherwise the leader commits nothing, both other replicas say `differ`, and the firms choose by another waiver.

A former holder's claim is still only its word, but all that it gains is a wait: [L24](bug-l24-lost-branch-again.md) keeps it from joining.

**Tests.** `TestWaiverElectsNoForkOverAConfirmedWrite`, `TestWaiverLetsNoCommittedForkUndoAConfirmedWrite`, `TestFormerHolderThatClaimsAnEmptySeatUndoesNoConfirmedWrite`.

**The cost.** Two honest logs that differ with no proof, beside an empty third, take a waiver that replaces one of them. So does an old disk from before the versions that the leader still has, unless it is emptied.
An old disk reads the versions since its own twice. Join requests and grants have changed.

**Not shown either way.** A rogue might have the honest replica give way to a true branch, and then refill both from a second, false one. That needs a fork of a stream which both are following. The model has none of this.
