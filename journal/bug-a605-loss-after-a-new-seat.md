# A605: loss after a new seat

> **Current.** Open.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** An honest server that deleted its copy, and is seated again, may have to admit a loss.

**Cause.** It is not confirmed. The journal of A1241 calls it fixed, and the manual still lists it.

**Mend to try.** Reproduce it, or take the sentence out of the manual.

**Test.** None has been written yet.
