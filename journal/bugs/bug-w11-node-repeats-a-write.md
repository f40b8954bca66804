# W11: Node's client was told to repeat a write that had applied

> **Current.** One function picks the gRPC code for every call that may have had its effect.

**How it showed.** Found by the review of fc58454. With 512 MiB of replies unread on a connection, a write with a large reply applied and then ended as `Unknown`. Node's `etcd3` repeats a call on that code.

**Cause.** The gateway knew to give Node another code, but the gRPC server chose its own when it dropped a reply.

**Fix.** The server asks the gateway for the code whenever it fails a call that was carried out.

**Test.** `TestBugNodeIsInvitedToRepeatAWriteThatApplied`.

**Cost.** None.
