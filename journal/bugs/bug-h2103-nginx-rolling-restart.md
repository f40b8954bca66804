# H2103: nginx failed calls after two restarts

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** Two gateways restarted in turn, and 162 of 277 writes failed, the last 8 s after both served. Transactions over 2 MB were refused too.

**Cause.** By default nginx shuns an upstream for ten seconds after one failure. Its limit on bodies was older than transactions.

**Fix.** `max_fails=0`, and a limit of 9 MB. **Cost:** while a gateway's machine is silent, each call that tries it first waits 2 s.

**Test.** `TestToolsNginxKeepsTheGuards`.
