# P29: a rogue that confirms nothing holds up `Confirm`

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. To do without that witness would confirm writes that can still be undone.

**How it showed.** A replica follows, answers every challenge and stays trusted, but tells clients nothing of their receipts. Calls are served, and no receipt of its shards is confirmed.

**Why no fix is possible.** The client has the word of A and B, and none from C. Take a second run, in which C is honest and cut off from the client and B, and A is the rogue. A has forked, and commits
another log with C, which may be the one that is kept. The client sees the same in both runs for as long as the cut lasts. If it confirms after some time in the first, it confirms a write that is undone in the second.

**What was tried.** To move the silent replica's seat by itself needs a judge of the silence. A rogue witness can answer servers and ignore clients, so only clients see it, and a rogue client could then unseat honest servers on its own word.

**What is done instead.** The age of unconfirmed receipts raises an alert, and the firms can evict the server. An honest replica must never be the cause: see [H13](bug-h13-follower-blames-its-absence.md) and [H14](bug-h14-ignored-replica-gets-no-writes.md).

**Tests.** `TestWitnessThatConfirmsNothingHoldsUpNoReceipt`, which is expected to fail.
