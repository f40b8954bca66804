# A frozen gateway holds writes from nginx, and calls of etcd's Go client

> **Current.** Open.

**Found by** [a trial of losing one gateway](../losing-a-gateway.md).

**How it shows.** Some writes behind nginx took 15 s, and calls of etcd's Go client ran out of time.

**Cause.** A frozen gateway can refuse nothing, and those callers cannot tell it from a slow one.

**Fix.** Package failover mends the Go client. That page says why nginx gives a write no early second try.

**Test.** None. The waits are nginx's and gRPC's, and go by the real clock.
