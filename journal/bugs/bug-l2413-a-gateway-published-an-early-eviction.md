# L2413: a gateway published an eviction that `charter publish` refused

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to recovery.

**How it showed.** Members were evicted in turn while their heirs filled. `POST /v1/charter` took all four evictions that the command had refused, and histories then gave 503.

**Cause.** The check of old versions was only in the command.

**Fix.** The gateway makes it too, beside its check of recoveries.

**Test.** `TestAGatewayPublishesNoEvictionThatMayLoseVersions`.
