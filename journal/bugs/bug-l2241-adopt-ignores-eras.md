# L2241: `adopt` gave up a later era for a successor on a longer, abandoned branch

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools, at 13fd760d.

**How it showed.** Every `adopt` exited 0, and 50 of 50 writes of the later era gave 404.

**Cause.** A succession named no era for its bases, so `adopt` compared only indexes. A cut-off leader's abandoned tail did the same within one era.

**Fix.** [Each base has an origin](../origins-of-a-successors-bases.md), and a disk with a receipt of a later epoch is refused.

**Tests.** `TestNoDiskIsAdoptedOntoAnAbandonedBranch` and `TestNoDiskIsAdoptedOntoAnAbandonedTail`.
