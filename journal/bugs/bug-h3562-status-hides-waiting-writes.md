# H3562: the status did not show that writes wait

> **Current.** Fixed. It was not released.

**Found by** an independent, model-run test of the fix to [W3300](../superseded/bug-w3300-first-back-after-an-outage.md).

**How it showed.** While H3301 refused every write, `status` had no warning.

**Cause.** Only the servers' logs said so.

**Fix.** A server that has been unsure for five seconds reports that, and `status` warns, with the remedy. `/healthz` stays at 200, as reads go on.

**Test.** `TestServersThatAreBackFirstBackdateNoWrite`.
