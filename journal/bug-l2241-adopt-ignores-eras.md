# L2241: `adopt` gives up a later era for a successor that begins on a longer, abandoned branch

> **Current.** Open. No mend has been tried yet.

**Found by** an independent, model-run test of the operator's tools, at 13fd760d.

**How it shows.** Every `adopt` exits 0, and 50 of 50 writes of the later era give 404.

**Cause.** A succession names no era for its bases, so `adopt` compares only indexes.

**Test.** `TestNoDiskIsAdoptedOntoAnAbandonedBranch`, which is marked as expected to fail.
