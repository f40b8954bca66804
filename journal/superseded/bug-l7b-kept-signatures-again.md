# L7b: a kept signature could still erase the last honest copy

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A blank opening keeps the old log until the refill is done.

**How it showed.** [Ask before erasing](keeping-the-last-copy.md) excuses two kinds of peer from saying that they have the records. A rogue with a signature from before a lost disk could use either.

1. *A peer that is seen to serve with the third.* The rogue leads, has one honest replica give up its log, and leaves that out of its own. That log then vouches for the emptied peer, and the other erases too.
2. *A successor that has no log yet.* A server dies, and its seat moves. The rogue keeps the successor from joining, and shows the honest stayer its signature. That erases the only honest copy.

**The first fix.** The third's log never outweighs a peer's own last word: one that has asked, or has said that it is in doubt, must say that it has the records.
And a blank opening after a loss skips 1,024 stream numbers, so that it supersedes the streams which only a rogue saw. Neither attack then has a signature to show.

**What was left.** A lost disk that was started over 1,024 times out of every honest peer's reach leaves such a signature, and the second attack worked. So did the first, if the replica also restarted and could not reach its peer.
Seed 2000888 of the simulator then did the second with a disk that was really old. The stayer sees just what it would if the other stayer were honest, and to refuse there would stop a shard for one old disk ([H2](bug-h2-old-disk-after-a-move.md)).

**The fix.** No erasure comes before the refill. A holder that opens blank keeps its chain and its records, in the half of the disk that [giving way](bug-l9-giving-way.md) uses (`internal/server/oldlog.go`).

- It frees them once its new log is as long as the old, or it has caught up with a leader and committed as much as the old had. To have reached its floor is not enough, as a rogue can have that waived by a proof against itself.
- Until then it neither stands nor votes with a log that ends before the old commit. `status` asks for a waiver if no other log is left.
- Only after a later waiver does it go back: it cuts its chain to just before the blank opening, and opens a stream that continues from there. To its peers that is an old disk, which a waiver allows.

The rules are unchanged. A digest in the blank opening, as for giving way, would be only the server's word, since a replay starts there from nothing: a rogue could bring back an invented state.
The cut has its own danger, as positions are used again. The one job that signs later than it chooses its entries, the building of a segment, now gives up if a cut came between.

**Tests.** `TestLeadersLogDoesNotVouchForAPeerThatHasGivenUpItsCopy` and `TestKeptSignatureErasesNoCopyBesideAnEmptySuccessor` for the first fix. For the second, `TestKeptSignatureFromALongCrashLoopErasesNoCopy`,
`TestTwoThatOpenBlankInTurnGoBackToTheirLogsAfterAWaiver`, `TestOldDiskBesideARogueAndAnEmptySuccessorIsNotErased`, `TestRefillWithLessCostsNoOldLog`, `TestOldDiskThatIsBeingRefilledIsThereForAWaiver` and `TestSegmentThatIsCutOffIsNotSigned`.

**The cost.** While an old disk is refilled it holds the shard twice, and the segments that its old log still had (`internal/storage/logaside.go`). A rogue that says it is in doubt keeps an old disk from being refilled until a waiver. It could already do so by withholding its join grant.

**What was not kept** at first: [older versions](bug-l37-history-freed-with-the-old-copy.md), and [the fallback](bug-l36-fallback-lost-at-a-blank-opening.md) of a disk that had given way.
