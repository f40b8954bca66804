# H26: a join request from before a waiver spent it

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** With no rogue. A replica restarted, a waiver came while its witnesses were still verifying its join requests, and it then lost its disk. It never joined again, and nor did its peers, until another waiver.

**The cause.** A witness lets a server start from any disk until that has sent a join message under the waiver. It counted one that it had decoded under the roster before. It then refused the empty disk,
and could not show the loss either, as a signature from before a waiver shows none.

**The fix.** Only a message of the present roster spends the waiver.

**Tests.** `TestJoinRequestFromBeforeAWaiverDoesNotSpendIt`.

**The cost.** None.
