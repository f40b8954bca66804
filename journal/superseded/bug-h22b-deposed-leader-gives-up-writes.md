# H22b: a deposed leader gave up true writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The black-box check found it in `amnesia`, on a crowded machine.

**How it showed.** A leader was cut off. Its successor acknowledged writes, and then lost its disk. The old leader met the client before it met the third replica, and said that its history lacked those writes.
Nothing was lost, but `Confirm` failed.

**The cause.** A witness that is caught up gave up any reply beyond its own commit. A leader that is cut off does not step down, so it seems caught up for as long as it hears of no later term.

**The fix.** If the reply's stream has ended, and its server still holds the shard, the witness waits until a later stream of that server has caught up, and it has committed as much itself
(`internal/witness/recheck.go`). That stream's floor covers all that was committed before it began.

**Tests.** `TestDeposedLeaderGivesUpNoTrueWrite`, and for the other side `TestReplyBeyondTheCommitOfARefilledSignerIsGivenUp`.

**The cost.** On an idle shard, a write that really was undone is given up only once its signer is back, has left or is proven guilty.
