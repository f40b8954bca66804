# H113: a steady feed hid that a replay was stuck

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A replay that gets nowhere for half a second asks for help, however much feed is coming.

**How it showed.** A rogue leader showed its followers two processes, under a call every 10 ms. One honest witness's audit of the other stood still for 20 s, until it was far enough behind to skip. The displaced process's reads waited for that.

**The cause.** The other's feed pointed to messages that this witness had never seen, so it had to ask for them inlined. It asks for nothing while its replay is ready for a turn.
But each run of the feed makes it ready, and one had come before every tick.

**The fix.** Being ready is no reason to wait once turns have been taken in vain for half a second, with a signature waiting (`internal/witness/catchup.go`). A replay that gets no turns, as its server is busy, still asks for nothing.

**Test.** `TestDisplacedProcessIsFollowedThoughItIsNeverIdle`, with a call every 10 ms.

**The cost.** None.

**Attacked since.** The displaced process took a write every 10 to 50 ms, and the witness's disk 200 ms for each sync. The read was confirmed. Those tests are not kept.
