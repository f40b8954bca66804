# W2400, H2401: two suspected faults of watches

> **Current.**

**Found by** an independent, model-run test of the fixes to gateways. Each was seen once, with no control.

**W2400.** After the gateway itself was paused for 5 s, a Python watch got another's event and missed its own, as in W2222. Probably both requests are read together on waking, and `mayBeGivenUp` takes them as pipelined.

**H2401.** A watch that was begun while two servers of four were paused for 12 s was cancelled, where the manual says that it waits. The fixes of H2096 or H2099 probably caused that.

**Open,** with no test and no fix tried.
