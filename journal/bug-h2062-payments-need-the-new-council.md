# H2062: payments need a changed council's quorum

> **Current.**

**Found by** an independent, model-run test of amendments, upgrades and imports, at 13fd760d.

**How it shows.** A firm joins while one councillor of four is down. Until the new councillor starts, payments get 504 and lock their accounts, and a gateway that restarts serves nothing.

**Cause.** Old certificates are retired as soon as the amendment is in force, and only a block of the new council replaces them.

**Open.** No fix was tried. The block that changes the council could certify the present epochs too, which changes the rules.

**Test.** `TestPaymentsGoOnWhileAChangedCouncilLacksItsQuorum` is marked.
