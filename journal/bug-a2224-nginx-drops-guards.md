# A2224: nginx hid an empty idempotency key, and refuses some keys

> **Current.** Open for those keys.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** An add with an empty `Idempotency-Key` applied twice. Keys with `%00` or many `..` got 400. For foreign host names see [A2341](bug-a2341-nginx-serves-any-host.md).

**Cause.** nginx cannot tell an empty header from none, so it gave each copy a new key. It parses a path before any rule applies.

**Fix.** The caller's header passes untouched, and nginx's name for the request goes in another. **Cost:** older gateways ignore that, so the new set-up must wait for their upgrade.

**What is left.** Such keys can be reached only by `/v1/txn`.

**Test.** `TestToolsNginxRepeatsNoWrite`, `TestToolsNginxPassesOnEveryKey`.
