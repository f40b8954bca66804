# W74: a client accepted a late result that the shard had lost

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. A result that a newer one has overtaken counts only from that one's streams.

**How it showed.** In an attack on [W40](bug-w40-one-stream-vouched-for-a-shard.md), with no rogue and with one. The reply to a write was held up, and the disks that had the write went back.
The client saw the shard get further, and then got the reply. It told its caller that the write had taken effect, read "absent" for the key, and never refused the shard.

**Cause.** A client asked only whether the shard had its highest point. A result below that is not remembered, so nobody ever asked whether the shard had that one.

**Fix** (`internal/session/highwater.go`, `mayLack`). Such a result must have the same two streams as the highest, or be earlier in the same leader's stream, where a fork would be proven.
Otherwise the call is tried again. A write then gets the result that it had, or is applied if it was lost.

**Test.** `TestALateResultOfALostBranchIsNotAccepted`.

**Cost.** One more try for a call whose reply is overtaken by a later leader's. No format has changed.

**Found by** a tester of the fix that is named above.

**Attacked since.** By reading only, also for a true result that is put off for ever. The outside check's `two-unseen`, `gateways` and `kill` held on real processes; they do not hold a reply back.
