# W2088: `Unavailable` was documented as having no effect

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** A gateway was killed, and 10 of 16 puts that got `Unavailable` had applied. The manual said to send those again.

**Cause.** Every gRPC library gives that code to a broken connection, and nothing but its words marked a refusal.

**Fix.** Whenever the gateway itself says `Unavailable`, it adds a trailer, and the manual calls any other unknown.
A code that no library makes, such as `Aborted`, would be easier to read. But programs that repeat on `Unavailable` would stop doing so, and a broken connection would still have it.

**Cost.** A program that repeats writes with no idempotency key must change. No change to a gateway can spare it that.

**Tests.** `TestARefusalHasItsTrailer`, `TestToolsTellARefusalFromABrokenConnection`.
