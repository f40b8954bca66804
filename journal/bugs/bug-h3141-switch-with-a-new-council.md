# H3141: a switch of rules with a new council

> **Current.** Fixed. Found by an independent, model-run test of the operator's tools.

**How it showed.** Every councillor still ran 13fd760d. `charter publish` refused the switch to rules 4, and advised replacing them in the same amendment. After that, none of the new councillors ever voted.

**Cause.** A member under rules 4 admits no program that lacks them. Only the retired councillors had the council's last decisions, and `CheckReady` did not look at those.

**Fix.** It counts them too, unless they are no more than the council can do without. The advice is now to replace them first.

**Cost.** Such firms need two amendments.

**Test.** `TestCouncillorsThatHandOverMustBeReadyForTheRulesToo`.
