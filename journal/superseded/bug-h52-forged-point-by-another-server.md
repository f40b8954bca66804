# H52: one firm could have a client refuse a sound shard

> **Superseded** by [bug-w2-a-shard-that-went-back.md](bug-w2-a-shard-that-went-back.md): the point is now in the reply, which both firms sign.

**How it showed.** A follower signed its acknowledgement of a true result anew, with a point that the log never had. Another server brought that receipt to the client, which then refused the shard
as one that had [gone back](bug-w2-a-shard-that-went-back.md). Everyone stayed trusted, so only a waiver would have helped.

**Cause.** The client ignored a point only if the follower itself had brought it. But a firm has many servers, and any may bring a receipt.

**Fix.** The bringer must be another holder of the shard. Any other point is a claim, which binds only once such a holder says that its log passes through it.

**Later.** A point that the log had yet to reach could still do it ([H69](bug-h69-a-point-from-the-future.md)).

**Test.** `TestAFollowerCannotHaveAClientRefuseASoundShard`.

**Cost.** Two small asks for a result that its own follower has brought.
