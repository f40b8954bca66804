# A genuine receipt could show one credit ten times

> **Current.**

An independent, model-run test found this (`batch-receipt-counts-a-credit-twice`). A payer listed the credit of 100 ten times in a batch's receipt, which takes no key. Both verifiers called the file genuine, and printed ten credits.

`Excerpt.Open` checked each action's path, and not that the actions differ. Each action has a nonce of its own, which its leaf covers, so both verifiers now refuse two with one nonce. A strict order would have been plainer, but genuine receipts list the record before the credit, and must stay valid. `PartialReceipt` leaves out a key that it is given twice.

These are the other lists in evidence:

| List | What a repeat did | Now |
|---|---|---|
| A transaction's votes | The tally counts a shard once, but its findings and its signers were printed again | Findings stand once for each shard, and a line of signers is printed once |
| A snapshot's keys, a claim's lines, a page's rows, a history's versions, a certificate's signers, a challenge's words, an export's pages and files | Already refused, by an order or a chain | The same |
| Salts | Nothing: a salt only lets a value be compared | The same |

A repeated vote with no findings stays valid. The decider speaks twice in a genuine receipt, and the published vector `decided-most-votes` has 128 copies of one vote.

The same rule, that a verdict prints only what was checked, was broken by `receipt-shows-a-forged-consent`. No shard sees a transaction that only reads, so its client could add a consent that nobody gave, and the verdict named it. A genuine snapshot never has one, and both verifiers now refuse it.

The vectors `partial-credit-twice`, `transaction-findings-twice` and `snapshot-with-a-consent` show these, in `TestVectors` and `TestVectorsInPython`. Both scripts pass. It cost nothing.
