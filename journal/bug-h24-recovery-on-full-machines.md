# H24: recovery on full machines misses its limits

> **Current.** Open, and not yet run again.

**How it showed.** `blackbox` on eight two-core machines failed four runs of five, on the time to recover alone. After five minutes away at peak load, a firm took 72 s to be trusted and joined.
[coming-back.md](coming-back.md) and [the figures](../docs/performance.md#when-a-firm-comes-back) have those runs. No answer was wrong, and no write was lost.

**The cause** is not known. [A9](bug-a9-strays-starve-the-gap.md), [H9](bug-h9-refill-thrown-away.md), [H13](bug-h13-follower-blames-its-absence.md), [H23](bug-h23-receipts-wait-after-refills.md) and
[H30](bug-h30-distant-client-after-an-outage.md) each made recovery feed on itself, and are mended. Whether that is enough has not been measured.

**What is to be done.** Run the eight hosts of `blackbox` on one machine, held to two cores each, and `comeback` with a firm away for five minutes. No test shows this bug yet.
