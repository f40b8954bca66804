# Three firms sign what is only read

> **Current.**

A transaction that only reads became a snapshot, so that it would hold up no payment ([what a payment costs](what-a-payment-costs.md)). Its receipt then had two members' claims for each key,
and showed neither the transaction nor its branch. So had the answer to a comparison of values that fails.
At 63a61d31 three firms signed every read of a present value, and a transaction's receipt said what it did: rows 2, 26 and 64 of the promises.

| Option | |
|---|---|
| Keep two claims, and reword the promises | Two colluders could then sign a present balance alone. No |
| Lock and vote, as before | Wide readers have distant payments refused again (H1502, H3342) |
| Lock only if a receipt is wanted | Over HTTP one is wanted by default, and row 2 is not about receipts |
| **Three claims, and a vote if the third is lacking** | Taken |

All three members are asked, and one gives the value. If the third declines, as a stand-in does, or disagrees, is down, or is a second behind the others, the transaction is coordinated like any other.
The client signs the body, with the revision as its deadline and no decider, so no shard would prepare it. The verifier works out the branch from the keys.

**What it costs.** A third claim for each key, and one signature. The receipt for 128 absent keys in a union of four has 418 kB, and the call took 63 ms on a busy machine.
While a shard has a stand-in, or a rogue member withholds claims, readers of its keys take locks, and the limit of 4 MiB of values from a shard applies to them. Throughput was not measured.

## The check of books, consents and batches

The scenarios `clearing-*` and `gateway-embezzles` were tried against four planted bugs: no check of the total, of the charter's floor, of whether a consent is spent, and of its signature.
The first three were found. The last was found in one run of two, when the rogue tried about 20 old consents in a run. It now tries three times as many.

Using the features together, as firms would, found these. Each has a test.

- After a `recover` that never took effect, no consent worked on that shard. A consent now takes its era from the shard, and not from the charter.
- A batch told the repeat of a payment `denied`, which means not paid, once its payer had lost the right to pay. One record that the payer may not read had its whole batch denied.
- Under a gateway's policy, any caller who could pay at an issuer's gateway could create money.
- `txn --consent` refused every transaction, and `--books` crashed on an outdated charter.

`TestAnAnswerDespiteAPendingTransactionIsProven` fails under 3 seeds of 40, none of them its own. Its union keeps ledgers for one second, and a client hands in a doubted answer after two. With ten seconds it passed under 120.
