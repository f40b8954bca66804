# H2030: a drafter's fast clock stopped payments and listings

> **Current.** Fixed in the commands and the gateway.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it showed.** A `recover` was dated ten minutes ahead. Its shard's clock went there, and payments got 504 and snapshots 503, with no warning.

**Cause.** Nothing compared that time with another clock more closely than to an hour.

**Fix.** Whatever checks a `recover` refuses one that is over five seconds ahead of the median of the servers' clocks. It also refuses one that has lapsed, which used to be published to no effect.

**What remains.** The council takes whatever a quorum has signed: that is L197.

**Test.** `TestARecoverFromAWrongClockIsHeldBack`.
