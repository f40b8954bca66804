# L17: a waiver let a leaver's lost branch undo confirmed writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Keeping leavers' copies brought it about, and seed 5086 of the simulator found it.

**How it showed.** A rogue forked, and had an honest replica's seat moved on the other branch. Writes were confirmed there. The other honest stayer was then evicted, and the waiver seated the leaver beside its successor.
The leaver's log ended in a later term, and was elected.

**The cause.** Terms rise with each waiver, but not with each move. So a log from before a move could outrank one from after it.

**The fix.** Under a waiver that it has yet to enact, a replica hears nothing from a peer whose log has a later move, if its own log could win. It gives way first, and so keeps [a fallback](bug-l9-giving-way.md).
That peer's log has all that was confirmed before the move. [L24 and L25](bug-l24-lost-branch-again.md) were two ways round this. To raise the term at each move would do too, but every move would then cost an election.

**Test.** `TestLeaversLostBranchWinsNoElectionAfterAWaiver`.

**The cost.** None without a fork.
