# With package failover, puts failed when a frozen gateway woke

> **Current.**

Found by an independent, model-run test: `failover-fails-when-a-gateway-wakes`.

**How it showed.** One gateway of two was frozen for 25 s. When it woke, half of the clients had a put fail with "the gateway was paused while this connection was open".

**Cause.** The refusal is true, but etcd's Go client repeats a refused write only on certain words.

**Mend.** A caller that uses package `failover` gets those words, and sends the write again on a new connection. That also helps programs that were built with the last release.

**Cost.** None.

**Test.** `TestWithPackageFailoverAWriteGoesOnWhenItsGatewayWakes`.
