# Payments cost a fifth more than at 63a61d31

> **Current.** Open.

**Found by** [a measurement of payments](../the-last-builds-figures.md).

**How it shows.** On a crowded host 28 to 36% of 10,000 a second failed among a million accounts, against 15 to 17% at 63a61d31. The worst of three later runs failed 15%.

**Cause.** [Ordering by the union's time](../a-payments-cost-again.md) takes a fifth receipt and polls of the councillors.

**Fix.** It takes fewer steps or receipts, and so new rules.

**Test.** None, as no test judges speed. That page has the benchmark.
