# L2342: `Expect` with no `If` was a plain write

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors, by reading. A later one repeated it, as W2228.

**Cause.** An `Op` has a condition only if `If` is set, and nothing objected to an `Expect` without it. Such a write replaced any record.

**Fix.** It is invalid.

**Test.** `TestAnExpectedRevisionIsNeverIgnored`.
