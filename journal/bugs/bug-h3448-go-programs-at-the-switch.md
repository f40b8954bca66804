# H3448: Go programs stopped at the switch, with no upgrade step

> **Current.** Fixed in the procedure. Found by an independent, model-run test of the operator's tools.

**How it showed.** A program that was built on the client of 13fd760d had every call refused after `set-term rules 4`, when no firm could go back.

**Cause.** A client must know the union's rules to judge results. The changelog, the manual and the advice of `status` named only gateways.

**Fix.** All three name Go programs. The changelog also has the two functions of package `evidence` whose arguments have changed. A program that is not rebuilt is still refused.

**Test.** `TestTheUpgradeHasGoProgramsRebuiltBeforeTheSwitch` holds only the changelog's words and their order.
