# H2860: two health checks passed at a gateway that could serve nothing

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** A gateway that was cut off said 200 at `/healthz`, and `SERVING` over gRPC, so a balancer kept sending it calls.

**Cause.** Those two said only that the process runs. `/health` and `/readyz` asked whether any shard serves.

**Fix.** All four ask that. **Cost:** a probe that restarts a gateway must now use `/livez`.

**Test.** `TestEveryHealthCheckFailsWhileNothingIsServed`.
