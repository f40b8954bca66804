# H2227: a burst of strangers closed a certified caller's connections

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** On one processor, 900 bare connections closed all four of a certified caller.

**Cause.** Each counted as a caller of its own until its goroutine ran, and the accepting loop ran ahead.

**Fix.** That loop joins each with its host's.

**Test.** `TestABurstOfStrangersClosesNoCertifiedConnection`.
