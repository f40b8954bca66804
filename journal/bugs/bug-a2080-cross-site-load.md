# A2080: another site's page could write as the firm

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** In Chromium, another site's page posted to `/v1/load`, voided a payment and emptied an imported balance.

**Cause.** Each route had to ask for the check of the origin, and three did not.

**Fix.** It stands once, before all routes, and costs nothing.

**Test.** `TestNoRouteTakesAPostFromAnotherSite`.
