# L3000: one restart handed a shard to three fast clocks

> **Current.** Fixed, unless a member starts, or all are cut off, while no majority agrees.

**Found by** an independent, model-run test of [the union's time](the-unions-time.md).

**How it showed.** Three clocks of eight were 31 days fast, and another server restarted. Their shard leapt ahead, versions expired, and payments stopped.

**Cause.** [The second version](bug-w2940-servers-disagree-on-the-time.md) dropped the union's time the moment that it lacked a majority.

**Fix.** A server keeps that time going while two firms' weight bears it out.

**Left.** A server that starts meanwhile has none. Its shards go by their members, so that they serve. Three fast members then leap as at 13fd760d, and before rules 4 two firms' slow clocks can let repeats apply (L3002).

The same test found that fast timekeepers suffice, though they are a minority of each firm's servers (H3004). That is H2016.

**Tests.** `TestOneServersAbsenceHandsNoShardToFastClocks`. `TestFastClocksThatStartFirstTakeNoShardAhead` is expected to fail.
