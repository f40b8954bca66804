# W2205: "if absent" and "if never written" counted as one request

> **Current.**

**Found by** an independent, model-run test of the core, at 13fd760d.

**How it showed.** Under one idempotency key, a put with the second condition got the outcome of one with the first, in place of 422.

**Cause.** The hash of a request took its condition as a caller is shown it, where both are 0.

**Fix.** It takes the condition as it is.

**Cost.** A write with a condition of 2⁶¹ or more gets 422 if it is repeated between a gateway of 13fd760d and a later one. It cannot apply twice.

**Test.** `TestIfAbsentAndIfNeverWrittenAreDifferentRequests`.
