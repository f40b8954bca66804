# H3125: a gateway whose key was revoked called itself healthy

> **Current.**

**Found by** an independent, model-run test of the clients.

**How it showed.** It denied every call, and `/healthz` gave 200. So a balancer would keep sending it calls.

**Cause.** The checks asked only whether a shard serves.

**Fix.** They fail once the charter has revoked or replaced the gateway's key.

**Test.** `TestARevokedGatewayIsNotHealthy`.
