# H2099: a gateway that was cut off kept its watches

> **Current.** Fixed.

**Found by** an independent, model-run test of other stores' public reports.

**How it showed.** `etcdctl watch` had no event and no error for 133 s, while other gateways served.

**Cause.** The gateway ignored etcd's `hasleader`.

**Fix.** Such a stream ends with "no leader" once no shard has served for five seconds. Other watches wait, as on etcd. Over HTTP the empty batches stop.

**Test.** `TestAWatchThatRequiresALeaderEndsAtAGatewayThatIsCutOff`.
