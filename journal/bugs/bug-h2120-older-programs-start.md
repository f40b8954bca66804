# H2120: after a switch of rules, an older gateway and councillor still started

> **Current.**

**Found by** an independent, model-run test of amendments, upgrades and imports, at 13fd760d.

**How it showed.** They ran and did nothing, so a service manager saw nothing wrong.

**Cause.** Only a server checked the rules at its start.

**Fix.** A client and a councillor do too. That cannot reach the programs of 13fd760d, so it holds from the switch to rules 5 on.

**Tests.** `TestAClientDoesNotStartUnderRulesThatItLacks`, `TestACouncillorDoesNotStartUnderRulesThatItLacks`.
