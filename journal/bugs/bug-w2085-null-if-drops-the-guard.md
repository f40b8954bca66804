# W2085: `"if": null` dropped a payment's guard

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** A script's comparisons came out as null, and three sendings paid three times.

**Cause.** Only the fields inside a comparison or an action refused null.

**Fix.** So do `if`, `then` and `else`, as the API's description said. **Cost:** a Go program that encodes nil slices needs `omitempty`.

**Test.** `TestNoListOfATransactionMayBeNull`.
