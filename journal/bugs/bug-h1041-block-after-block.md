# H1041: the council decided block after block, and starved the servers

> **Current.**

**How it showed.** After three firms had returned, eight councillors decided about ten blocks a second, and took half of the four cores that they shared with the servers.

**The cause.** A block began as soon as any proposal waited. Starved servers propose in a trickle, so one always did.

**The mend.** After a burst of half a second, a councillor wants a block for only a quarter of the time. It still joins one that another has begun. **The cost** is up to 300 ms more for an epoch, in a long run of changes.

**Test.** `TestALongTrickleOfProposalsSharesBlocks`. The figures are in [failures-on-four-cores.md](../failures-on-four-cores.md).
