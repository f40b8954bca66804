# H2110: a restarted server with many seats does not get them back

> **Current.** Open.

**Found by** an independent, model-run test of overload.

**How it shows.** Four servers with 1,500 shards shared one core. Forty seconds after one restarted, at most 180 of its 1,125 shards had gone home.

**Cause.** `Copy.Held` decodes a receipt from the disk for each copy with a gap, at every status and step. That was 54% of the server's profile.

**Mended so far.** Steps and statuses use the receipt's index, which needs no disk. With [H1501's fix](bug-h1501-a-starved-union-stays-down.md) every put is now answered, but only 160 to 260 shards had gone home after 45 s, in two runs. The profile is flat.

**Tried, and taken out.** Each figure is one run: the shards at home after 45 s, of which 375 never left. The core was full throughout, and each server got about an eighth of it.

| Change | At home |
|---|--:|
| None | 833, 696 |
| A copy that waits for its turn asks for receipts every 11 s, and not every second | 804 |
| That, and nearly four times as many turns | 801 |
| 128 fetches at once, and not 16 | 841 |
| That, with the first | 671 |
| All three | 641 |

So no pace holds it back, only the lack of processor time. With more fetches at once, up to 16% of the puts failed.

**Test.** `TestAStarvedServerGetsItsSeatsBack` is expected to fail. It runs only with `LEDGERWATCH_STARVED=1` on one core, and so not in CI, as the outcome depends on that core's speed.
