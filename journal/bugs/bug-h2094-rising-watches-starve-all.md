# H2094: new watches on rising keys silenced others'

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** Beside 100 new watches a second, another had no change for 25 s.

**Cause.** Each widened the shared subscription, which dropped the batch under way.

**Fix.** After one such drop, a batch must end before the next. **Cost:** a newcomer may wait a second for its first changes.

**Test.** `TestNewcomersOnRisingKeysHoldUpNobody`.
