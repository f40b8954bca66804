# K13: censor leaves no evidence

> **Current.** Open.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** A leader that ignores a client is replaced, but leaves no evidence.

**Cause.** Ignoring a request looks like losing it.

**Mend to try.** Let a challenge carry the write, and its acknowledgement promise an index by which it is ordered.

**Test.** `TestALeaderThatIgnoresAClientLeavesEvidence`, marked as expected to fail.
