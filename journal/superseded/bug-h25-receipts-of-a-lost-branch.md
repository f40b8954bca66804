# H25: receipts of a fork's losing branch waited for ever on an idle shard

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The simulator found it, once it demanded that `Confirm` return after a proof.

**How it showed.** An honest replica led the losing branch of a fork, and lost its seat on the other. A minute after the proof, its receipts were neither confirmed nor given up.

**The cause.** A witness waited for its own replica to commit as far as that branch had, or to reach a later term. Both branches were in one term, and nobody wrote any more.

**The fix.** A server that has left committed nothing beyond the mark of its move. So a witness that has caught up in a later roster waits for no commit of that server's.

**Test.** `TestReceiptsOfALeaversLostBranchAreSettledOnAnIdleShard`.

**The cost.** None.
