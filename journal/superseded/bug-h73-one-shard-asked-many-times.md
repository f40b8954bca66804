# H73: one question could name a shard a thousand times

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** By reading. Each entry of a `RosterAsk` costs a hash of all its shard's rosters. With 1,024 shards, of which one had moved 1,000 times, the hashes for one frame of some 6 KB took 0.1 s. Any member could send it, a revoked one too.

**Fix.** A question or an answer whose shards are out of order is refused. So a frame costs at most one pass over the charter's moves, and one over the amendments of the last `grace` for each shard that it names.
The latter took 6 ms for ten amendments and 1,024 shards. Both are charged to the sender's turns, like any frame.

**Cost.** None.

**Test.** `TestRefusals`, in internal/frame.
