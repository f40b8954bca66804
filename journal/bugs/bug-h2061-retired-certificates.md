# H2061: after the council changed, payments crawled until each gateway restarted

> **Current.**

**Found by** an independent, model-run test of amendments, upgrades and imports, at 13fd760d.

**How it showed.** After a firm joined, payments fell from 1,908 to 188 in 8 s, for good.

**Cause.** Shards take no vote that comes with the certificate of retired councillors. Servers took the new certificate of their epoch, but a client dropped any epoch whose number it knew.

**Fix.** A client replaces a retired certificate too. It costs nothing. Until its next poll, about a second later, shards still end its transactions themselves.

**Test.** `TestPaymentsGoOnOnceNewCouncillorsHaveCertifiedTheEpochs`.
