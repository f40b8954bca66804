# H207: the shelf had no room for all that a dead witness had missed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Found by the developer of [H172](bug-h172-crash-loop-after-a-replacement.md), by reading, and then shown by the test below. A holder restarts 240 times, and one witness compares none of those streams.
That witness dies, and its seat moves. In a second crash loop the holder stops joining. `status` did not name the dead server.

**Cause.** Up to 256 runs can wait for a witness when it leaves, but the shelf took only 128, and counted what was inherited among them.

**Fix** (`internal/witness/shelving.go`). Each former witness has room for 320 runs: a full verified log, and what was shelved for it after `grace`. That is all that can wait for it when it leaves,
so a dead server holds nobody up, and there is none to name. Shelved runs and inherited ones no longer take each other's room.

**Test.** `TestLongReplicaJoinsAfterAMoveBetweenTwoCrashLoops`.

**Cost.** More runs are kept until that witness returns or is evicted. The row that lists them can be longer than earlier builds read.
A rogue witness can still fill a verified log, as [the threat model](../../docs/threat-model.md) says.

**Attacked** by another tester, by reading and by its test only. The inheritance is no longer cut at 256 runs, but each way into it has a bound of its own, and a shelf is kept only for a server that has held the shard.
