# Among 240 servers, a slow member can take seconds to replace

> **Current.** Open.

Found by a model-run load of ten minutes at [the full shape](../the-full-shape-with-dated-gets.md#ten-minutes-and-a-firms-death), which has the figures.

**How it showed.** The slowest calls grew to 3 to 5 s with no fault, and every gateway failed some calls after a firm's death.

**Cause.** Not known. In the two stalls that were read, both other members soon complained of a slow one, and the next epoch came 3.5 and 6 s later. They may have waited for the newcomer to catch up.

**Fix.** None was tried. **Test.** None shows it yet.
