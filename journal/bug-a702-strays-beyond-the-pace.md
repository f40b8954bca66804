# A702: strays beyond the pace

> **Current.** Open.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** A rogue can hide a signed lie in a flood of its own vouches.

**Cause.** A client hands in 50 a second from each server, and drops the rest.

**Mend to try.** Take nothing more from a server whose queue is full, and read its shards by the ordered path.

**Test.** `TestALieAmongManyStraysIsHandedIn`, marked as expected to fail.
