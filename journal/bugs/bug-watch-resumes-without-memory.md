# A watch that resumes while its caller has no memory is cancelled

> **Current.** Open.

**Found by** [following leads on gateways](../gateways-leads.md#leads).

**How it shows.** The watch is cancelled and told why, even if there is room a moment later.

**Cause.** A watch takes 16 KiB of its caller's share before it begins, and does not wait for that.

**Fix.** To end its stream instead would end the caller's other watches again and again. To wait would hold up the stream's other new watches, and memory that nobody counts. Neither was tried.

**Test.** `TestAWatchResumesThoughItsCallerHasNoMemoryForAMoment` is marked.
