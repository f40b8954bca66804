# Two whole checks, with payments and readers

> **Current.**

Somebody who wrote neither the store nor `blackbox` ran all its scenarios twice, with the check unchanged, and read it against [the promises](../docs/promises.md).
The machine had 32 cores, and a sweep of the simulator ran beside both runs at idle priority. Beside the first ran the end of a CI run and a second short sweep too, and the load passed 300.

| Commit | Seed | Scenarios | Calls, without the banks' | Broken |
|---|--:|--:|--:|---|
| ab1784c5 | 11 | 162 | 2,700,441 | Rows 12, 13 and 21, in `lying-supplier` |
| 194c596e | 12 | 162 | 2,527,584 | None |

Every scenario was played to its end. No change between the two commits was aimed at the first failure, so the second run does not show it mended.

## `lying-supplier`

The rogue s1 led shard 0, and s2 was killed and wiped with writes under way. The third member logged of s1 that "it does not sign the successor". The shard answered nothing for 201 s,
and had its next epoch 34 ms after the rogue was called off. No answer was wrong. The status named the shard, and `charter disks --gone` as the remedy, which this scenario does not try.

The logs do not give the ledgers' lengths, so it is an inference that only the rogue had the last entry, and spoiled it whenever it was asked.
[The threat model](../docs/threat-model.md#every-limit) lists that stall, and `TestALyingSupplierBesideALostDiskCostsARecoverAndNoWrite` plays it.
The scenario demands more, and so fails when the kill falls at such a moment. It has since [been replaced](superseded/replaced-tests.md#lying-supplier-and-the-model-of-truncation). The store was not changed: to let one member close an epoch alone would let a rogue do so.

## What is judged less strictly than it is stated

| Row | |
|--:|---|
| 62 | Real time is held only key by key. A planted read that saw a payment, and missed one on other accounts that had been acknowledged before that began, **passed the judge.** A separate search for cycles caught that plant, and found none in nine further scenarios at ab1784c5, with 9,684 payments and 6,262 reads. It is not part of the check. |
| 2, 26 | They spoke of every answer, as did the README. But snapshots, ranges, watches and reads at a revision have two signers and no receipt, and are not judged by these rows. The words now say so. |
| 32, 33, 38, 47, 52 | Their scenarios have no bank, so they say nothing of payments across shards, or of watches. Row 21 counts only calls on one key. |
| 10 | It allows 10.5%, and its load has no payments or watches. |
| 63 | The guide gives a dead gateway's locks about two seconds, and the check ten. |
| 65, 66 | Where a trial compacts or recovers, any `compacted` is accepted, even of a fresh revision. Nothing demands that a watcher did fall behind. |
| All limits of time | A try that begins within the limit counts, even if it succeeds after it. |

Rows 18, 50 and 51 still get no verdict.
