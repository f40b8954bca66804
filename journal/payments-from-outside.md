# Judging payments from outside

> **Current.**

Transactions, snapshots, ranges and watches had been tested only by code that knows the store. `blackbox` now runs a bank beside its load, for rows 58 to 67 of [the promises](../docs/promises.md).

| How to judge | |
|---|---|
| Sum the balances | It misses a payment that is lost whole or made twice, and a snapshot that is stale. |
| Search for a serial order, as Porcupine does | The search is exponential, and adds return no balance to guide it. |
| **Replay the records in order of revision** | Each attempt puts a value of its own in the payment's record, so the last listing says which applied, and when. That gives every key's value at every revision, and each answer must equal it. |

The store chooses that order, so the judge also holds it against real time, key by key.

- **The judge was at first too lenient.** It let a caller see a payment's record, and then balances without it. A planted fault showed that.
- **The first load was too heavy.** It made 40 payments a second, a tenth of them by compare-and-swap, on hot accounts too. One union on four cores took 17 to 37 ms at the median.
  With four unions there it took seconds, and over half of the attempts were refused, though no answer was wrong. It now makes 24, and seldom swaps on a hot account.
- **The lab has no lying gateway.** `pay-bad-gateway` makes the released one hoard locks, stall, and miss servers. Coordinators that equivocate are only in the simulator.
- **The lab has one clock,** but for the rogues `wrong-clock` and `freeze-clock`. By hand, `go build -overlay` added an offset to `Loop.Wall`: +250, −250 and +100 ms at three servers,
  and +5 s, −20 s and −400 ms at three gateways. Every promise held in `pay-crash` and `pay-gateways`.
  In `pay-bad-gateway` with servers at +1 h and −3 s, and a gateway at −1 h, every answer was right too. But stand-ins kept seats, and those two servers led nothing, so rows 12 and 35 need right clocks.
- **Values outlive the history window while their ledger is kept.** So `pay-compaction` shortens the retention too.
