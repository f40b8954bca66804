# A2341: behind nginx, any host name was served

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors, as a lead, and repeated in looking for more cases of L2084.

**How it showed.** A put with another site's `Host` got 200. So a page that points its name at loopback could act as the firm.

**Cause.** nginx replaces that header, and its gateways have TLS, so they do not look at it.

**Fix.** The set-up serves only loopback names. **Cost:** a firm that calls it by another name must add that.

**Test.** `TestToolsNginxKeepsTheGuards`.
