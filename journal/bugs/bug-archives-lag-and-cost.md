# Archives cost more than their aim, and lag on full cores

> **Current.** Open.

**Found by** [a measurement of the peak](../the-archive.md), and [the check from outside](../verdicts-on-recovery.md).

**How it shows.** The peak costs 6 to 17% more, where the aim is 5%. With 12 servers and 2,000 shards on three shared cores, half of the archives lagged by 10 to 18 s.

**Cause.** The archive shares its server's cores, and may share its device.

**Fix.** [It yields to calls](bug-slow-syncs-make-the-archive-lag.md) on a full device, and `status` warns of the lag.

**Test.** `ledgerwatch-lab bench --archive` at the peak, and `blackbox -only archive-union-wide` on three cores.
