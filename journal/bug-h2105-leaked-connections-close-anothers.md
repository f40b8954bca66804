# H2105: without TLS, leaked connections close one that is in use

> **Current.** Open.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** With 256 files and 300 new connections, a gateway closed one that was used a second before.

**Cause.** Each nameless connection is a caller, and the one that was active longest ago goes first.

**To try.** Close first those that never made a call, without letting newcomers displace each other.

**Test.** `TestLeakedConnectionsGoBeforeOneInUse`.
