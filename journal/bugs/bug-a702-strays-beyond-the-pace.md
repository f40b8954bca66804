# A702: strays beyond the pace

> **Current.** Fixed.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it showed.** A rogue sent a client 200 stray vouches and then a lie, which was never handed in.

**Cause.** A client handed in 50 a second from each server, and dropped the rest.

**Fix.** They wait their turn. While 512 of a server's wait, the client asks it for no direct read, and from 1,024 it leaves unread what it sends unasked, as if that had been lost. So every answer that the client looks at is handed in.
It also reads a shard by the ordered path while it has no room to keep more of that shard's until they are judged. One that witnesses in reach have twice left unjudged makes room.
At a witness, second looks have a queue of their own, so they no longer crowd out a first.

**A wrong turn.** At first nothing more was sent while the kept ones were full. One dead shard would then have stopped the hand-ins, and so the direct reads, of a whole firm for an hour.

**Cost.** A flood delays the proof against its own sender by about 20 s. After an epoch's end, honest strays that used to be dropped are sent, at the same pace.

**Tests.** `TestALieAmongManyStraysIsHandedIn`, `TestALieInAFloodOfItsTellersVouchesIsProven` with the rogue `lie-in-flood`, `TestAServerWithABacklogOfStraysIsAskedForNoDirectRead`.
