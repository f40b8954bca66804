# C1226: colluders could crash a gateway with a verdict that cannot be

> **Current.**

A client took any verdict that had a receipt. But members that collude can say "else" of a transaction with no comparison, or "short" of one with no add. The gateway's door for etcd then looked for a result that was not there, and panicked.

A fault that was planted to test [the lab's rogue gateway](../crooked-gateways-and-wrong-clocks.md) showed it. A client now takes such a verdict for an unknown outcome. The test is `TestAClientTakesNoVerdictThatItsTransactionCannotHave`.
