# H2110: a restarted server with many seats does not get them back

> **Current.** Open.

**Found by** an independent, model-run test of overload.

**How it shows.** Four servers with 1,500 shards shared one core. Forty seconds after one restarted, at most 180 of its 1,125 shards had gone home.

**Cause.** `Copy.Held` decodes a receipt from the disk for each copy with a gap, at every status and step. That was 54% of the server's profile.

**Mended so far.** Steps and statuses use the receipt's index, which needs no disk. With [H1501's fix](bug-h1501-a-starved-union-stays-down.md) every put is now answered, but only 160 to 260 shards had gone home after 45 s, in two runs. The profile is flat.

**Test.** None. It needs real processors to be scarce, which the simulated clock does not model, and no run of real processes fails every time on any machine.
