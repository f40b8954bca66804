# C7: one connection filled a gateway's memory

> **Current.** A gRPC call counts towards its connection's bound for as long as it keeps a request or a value.

**How it showed.** Found by the review of fc58454. While a shard was down, 200 compressed calls of 7 KB each held 2.8 GB, and a connection may make 16,384.

**Cause.** A request stopped counting once its handler had it, and its bytes stayed beside the decoded message. Values that a call had read and then waited with, for its write or for confirmation, were never counted.

**Fix.** A connection's calls may keep 512 MiB until they end, whether or not their callers have gone. That counts each request as inflated, and each value that a call waits with. A call that does not fit fails before it writes.

**Tests.** `TestBugOneConnectionFillsAGatewaysMemory` and `TestWaitingReadsHoldOnlySoManyValues`.

**Cost.** Calls beyond the bound are refused. The bound is for each connection, so a firm must still limit how many its own programs open.
