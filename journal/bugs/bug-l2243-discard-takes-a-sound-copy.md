# L2243: after an unused `recover` and a succession, `discard` deleted sound copies

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools, at 13fd760d.

**How it showed.** Given a sound shard by mistake, `discard` deleted all three adopted copies.

**Cause.** `adopt` took the era of the newest `recover`, used or not, for that of the base. The copies thus counted as of an earlier era, which `discard` takes.

**Fix.** A copy is proven if it can begin at the base, or is of [the base's own era](../origins-of-a-successors-bases.md).

**Test.** `TestNoAdoptedCopyThatIsSoundIsDiscarded`.
