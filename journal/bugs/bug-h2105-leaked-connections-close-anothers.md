# H2105: without TLS, leaked connections close one that is in use

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** With 256 files and 300 new connections, a gateway closed one that was used a second before.

**Cause.** Each nameless connection is a caller, and the one that was active longest ago goes first.

**Fix.** Idle connections are of three kinds: never used, used once, and reused. The most numerous kind loses its oldest, since a leak treats all its connections alike.
To close the unused ones first would let newcomers displace each other, and miss the usual leak, which makes one call on each.

**Limit.** Without certificates, a leak still displaces connections of its own kind.

**Test.** `TestLeakedConnectionsGoBeforeOneInUse`.
