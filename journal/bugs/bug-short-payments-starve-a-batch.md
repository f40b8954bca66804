# A batch from a payer without funds never got its outcomes

> **Current.**

An independent, model-run test found it, by the script `short-payments-starve-a-batch`.

**How it showed.** Of 400 payments that the payer could not afford, about 300 were refused for lack of time, at every repeat.

**Cause.** Halving takes two transactions for each short payment, one after another.

**Mend.** After a payment that lacks funds, the next goes by itself, with the comparisons of up to 62 that follow and are no smaller. If it is short, so are they, at that revision.

**Cost.** None that is known. Amounts that only fall, and records on a shard that was once recovered, still take one transaction each.

**Test.** `TestShortPaymentsAreJudgedInOrderByFewTransactions`.

**Rejected.** To read the balance would wait for every add under way, and so for a stopped decider.
