# One gateway ended leases whose renewals waited at another

> **Current.** Fixed.

Found by the first run of `TestLongTenThousandLeasesOutlastAnOverloadALostGatewayAStoppedShardAndAStalledCouncil`.

**How it showed.** A firm with two gateways renewed 10,000 leases of 15 s, on three cores with the whole union. A flood made renewals wait 8 to 17 s, and no stream broke.
In three runs of three, 889 to 5,611 renewals then found their leases ended. That was so whether or not the flood shared the holder's connection.
The flood also [starved the holder's process](../changed-fault-tests.md), which read its answers late, and a renewal waits for the answer before it to be sent. So those runs do not show the cause alone. The short test below does.

**Cause.** A gateway ends no lease whose renewal it has in hand, but the other gateway knew nothing of that. Renewals that waited in a stream's own queue did not count as in hand either.

**Mend.** A renewal is in hand from when it is read. Once it has waited a fifth of its term, the gateway names it in a *notice*: one write, which goes before the renewals that wait, and lists all such leases.
Every gateway watches that record, and counts those terms again. Earlier releases ignore it.

| Also weighed | Why not |
|---|---|
| Count no time while the shard is slow | It misses a gateway that alone is behind, and keeps dead holders' leases |
| End the stream, so that the holder tries the other gateway | It may come back to the same one, and an overload then gets more work |

Our first test lost the renewal's frames. The notice then waited behind them too: a gateway that cannot write to the shard can tell nobody, and must send its callers away.

**Cost.** While renewals are late, up to 8 bytes for each lease five times a term. Those leave versions and use quota.

**At the quota** the notice is denied, and at first the leases still ended. But no stamp is denied. So the gateway then stamps up to 64 late leases itself, ahead of the renewals that wait.
For more it stamps one record, the beacon, which stands for a notice of every lease. In a union with a quota, each gateway asks for that stamp before it ends a lease. The beacon is written before the first grant, while there is room.

| Also weighed | Why not |
|---|---|
| End no lease while a put is denied, as under rules 5 | A dead holder's lock would stay for as long as the firm is at its quota |
| Only stamp the late leases | Ten thousand stamps are as late as the renewals |
| Only the beacon | One stuck renewal would keep every dead holder's lease |

That costs a union with a quota one more write for each lease that runs out. While many renewals are late at the quota, dead holders' leases stay too. If a restore loses the beacon of a firm at its quota, each late lease is stamped by itself.

**Tests.** `TestNoGatewayEndsALeaseWhoseRenewalWaitsAtAnother`, and the long test above. At the quota: `TestAtTheQuotaNoGatewayEndsALeaseWhoseRenewalWaitsAtAnother` and `TestAtTheQuotaNoGatewayEndsAnyOfManyLeasesWhoseRenewalsWaitAtAnother`.

**The long test afterwards.** With the flood in its own process it was run once, with six more minutes of calm. None of 10,000 leases ended in 999,070 renewals, and 407 holders passed a lock round with no two passing its guard.
The flood got only 209 puts served, as the renewals go first and the three cores were full. With `retention` at 30 s, the three busy disks held 313, 314 and 400 MiB at second 330, and 323, 327 and 394 MiB four minutes later.
That is too short to rule out slow growth. The test itself demands only that renewals leave no version.
