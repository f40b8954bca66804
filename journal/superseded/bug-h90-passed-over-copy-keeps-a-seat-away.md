# H90: a copy that a waiver passed over keeps a seat from its server

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. [Asking before erasing](keeping-the-last-copy.md) caused it, and was kept, since the bugs that it fixed lost confirmed writes.

**How it showed.** Seed 990 of the simulator, at 5c47ece. A leader was cut off, the follower that had its last writes lost its disk, and a waiver gave the leader's seat away. It came back with writes that no holder had.
Its seat did not go home. The shard served on three copies, and nothing was lost but what the waiver had given up.
Seed 4410 at b545917b shows the same: s3 keeps a copy of shard 2 that a waiver passed over, and does not take the seat that is due to it.

**The cause.** Two rules meet. Such a copy is kept for `grace`, so that the firms can still name it in another waiver. And a server learns a shard only once it has given up its former copy.
So it is no successor for that shard for a day. That matters most where it is the only spare: if a holder then fails, the shard stays on two copies.

**Why it is open.** We found no fix that keeps what the copy is kept for. None of these was built.

| Option | Why not |
|---|---|
| Give the copy up once two holders invite its server back | They invite a home server at once. A waiver that named a worse copy by mistake would erase the best within seconds |
| Take the seat, and keep the copy as an [old log](bug-l7b-kept-signatures-again.md) | That is freed once the refill is done, which is as soon. If it were kept longer, the next waiver would take the server back to it, and drop all that it had confirmed since |
| Keep both copies, and go back to neither | A waiver names servers, and not copies. Nobody could ever use the one that is kept aside |
| Give up a copy that has nothing confirmed | Its writes were acknowledged, and it has their only values. The list of discarded writes has none |
| Take a backup by itself, and then make way | A backup copies the whole disk, row by row, so it could fill it. One shard's cannot be started from: all shards share a log |

A fix needs a waiver that can name a copy, or a way to export one that is kept aside.

**What to do.** Take a backup of the server. Then sign a waiver that names it beside two of the present holders, as its warning now says. The shard goes on from their log
(`TestWaiverSeatsAServerThatKeepsAPassedOverCopyAndUndoesNothing`).

If the holders still await that server, the shard [stops for its writes](bug-l96-waiver-leaves-out-the-last-honest-copy.md) instead, and that waiver brings them back.

**Test.** `TestSeatGoesHomeToAServerThatKeepsAPassedOverCopy`, which is expected to fail. The simulator does not excuse this, so a search of many seeds reports it.
