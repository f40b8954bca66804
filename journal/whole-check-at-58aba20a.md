# The whole check at 58aba20a

> **Current.**

Somebody who wrote neither the store nor `blackbox` ran `bin/blackbox -seed 4177` once, with the check unchanged, and read it against [the promises](../docs/promises.md).
The machine had 32 cores. Long tests ran beside the first two minutes, and the load passed 180.

| Commit | Scenarios | Calls, without the banks' | Broken | Not played to the end |
|---|--:|--:|---|---|
| 58aba20a | 173 | 2,630,460 | None | `firms`, `relapse`, `storm-amendments`, `pay-storm-amendments` |
| The same, with the changes of e48a5209 | Those 4 | 59,840 | None | None |

The four amended the rules to a version that the lab had come to begin with, so the run's status was 2. [The test was wrong](superseded/replaced-tests.md#scenarios-that-switch-the-rules). None of them is in `-ci`, so nothing had noticed.
Rows 18 and 50 get no verdict. The mends from d31d678d on came after this run.

Their author repeated it after the last, at 78a9d337 with seed 9203: 173 scenarios and 2,811,072 calls, with no row broken.
On that code the simulator passed seeds 1 to 20,000, and 500 each with `--payments`, `--readers` and `--upkeep`.

## What is judged less strictly than it is stated

[The earlier list](two-whole-checks.md#what-is-judged-less-strictly-than-it-is-stated) stands, but that row 62 now has a search for circles, and row 51 a verdict. Besides:

| Row | |
|--:|---|
| None | That STM works unchanged. No scenario reads a key at the revision of a transaction of gets, so the check could not see [W1202](superseded/bug-w1202-late-pings-set-clocks-back.md). |
| None | The README's table of keys that are served with two or three firms of eight down. |
| 6 | No scenario resumes a machine from a snapshot of its memory. |
| 11 | *Flat* allows a growth by half, between 30 s and 60 s. |
| 33 | The README says about a second, and the check allows five. |
| 42 | A full disk is not tried. |
| 62 | A plain get need not come before the adds that it missed. |
