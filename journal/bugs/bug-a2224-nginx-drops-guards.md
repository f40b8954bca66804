# A2224: nginx hid an empty idempotency key, and refuses some keys

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** An add with an empty `Idempotency-Key` applied twice. Keys with `%00` or many `..` got 400. For foreign host names see [A2341](bug-a2341-nginx-serves-any-host.md).

**Cause.** nginx cannot tell an empty header from none, so it gave each copy a new key. It parses a path before any rule applies.

**Fix.** The caller's header passes untouched, and nginx's name for the request goes in another. **Cost:** older gateways ignore that, so the new set-up must wait for their upgrade.

**Keys.** No setting makes nginx take such a path, so a gateway also takes the key as `?key=`, and the commands send those keys so. That mends H2722 too: an export through nginx failed on the history of an import's bookmark. **Cost:** for those keys the commands need an upgraded gateway.

**Test.** `TestToolsNginxRepeatsNoWrite`, `TestToolsNginxPassesOnEveryKey`.
