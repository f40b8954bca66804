# Checking from outside

## The problem

The tests share code and assumptions with the store. An earlier checker did not, but it was never kept, its search timed out on a hot
key, and on separate machines it had seen no wipe, rollback or rogue. [`blackbox`](../internal/lab/blackbox/main.go) replaces it.
[docs/promises.md](../docs/promises.md) has the commands and the figures.

## Choices

**One clock.** A recorder on each machine would need the clocks to agree, and a stale read shorter than their error would go unseen.
Gateways on the recorder's machine would never be on the wrong side of a cut. So each machine runs a gateway with TLS, and one
recorder, which no fault touches, calls them all.

**A timetable, and no remote control.** Each host makes its own faults at times that are written beforehand, so nothing listens for
orders. The price is that a fault does not wait for the union to recover from the last one. The recorder fails an act that has not
recovered by its end. Those times are the checker's own, and stricter than anything that the documents promise.

**A search that uses revisions.** They fix the order of acknowledged writes, and a call that changes nothing is placed as soon as it
fits, so only writes in doubt leave a choice. It decided 2.4 million calls in a few seconds. A test holds it to
Porcupine on 20,000 small histories, true and false.

**Lies are not excused wholesale.** A key may fail only if the call that finds no place, or the write before it, was made between a
rogue's order and its exposure.

## Can it fail?

| A build in which | `local -only amnesia` |
|---|---|
| One voucher is enough | Failed: 615 records lost, and 629 keys not linearizable |
| The floor is ignored | **Passed.** The replica that has the writes returns with its voucher, and wins the election anyway |

So the floor rests on the replica's scenarios, the simulator and the model.

## What it found

**Receipts that one witness never confirms.** On eight machines at cbaf430, gateways gave up the receipts of five streams after two
minutes, while every server was trusted and those witnesses reported a lag of a second. All three servers had been rolled back, and
had lost power 20 to 35 s later. The scenario `interlude` repeats it on one machine: a witness vouches for the restored server and is
paused 50 ms later. With 500 ms it passed. Such a stream can be founded only by agreement with the witness's
own replica, which is no longer possible once the stream has ended and the shard has moved on. A dump of the witness at 6eed13a showed that: the stream
was audited to its end and not founded, though the one that continued it was. 89fc321 let that one's agreement serve for its ancestors' receipts.
Now an ended stream's are compared without it, and [the witness says that it cannot vouch for them](agreement.md).

**Receipts left the disk too soon.** A client had come to wait `grace` for a witness, but still deleted its files after `retention`, so a restart
lost older receipts without a word. That was found by reading, and mended in fe61dd6. On the eight machines retention is two minutes, and every gateway
loses power near the end. So the passes of R9 at dee0636 and d8448d7 say nothing of receipts that stuck in the first six minutes.

**Slow recovery without spare processors.** At cbaf430 and 4,000 calls a second the two-core machines were about 80% busy, and 14 of 18 acts
ended before the union had recovered. The audit fell further behind with each. At 1,000 a second they were half busy, and the first nine
acts recovered in 0 to 7.4 s. On one machine, a server that had been cut off for 12 s spent 3.2 s of processor time on its return, against
2.7 s for serving that long, and sent 16 MB of full forms. Verifying their signatures one at a time was 45% of its profile.
[catching-up.md](catching-up.md) has what was done. **It is not cured.** One run each, with the same rate, seed and timetable:

| Commit | One machine, of 318 verdicts | Eight machines, of 45 |
|---|---|---|
| cbaf430 | | 14 failed, and receipts were given up |
| 14c34ff | 1 failed: `interlude` | |
| dee0636 | | 12 failed, all of recovery |
| d8448d7 | | 3 failed, all of recovery; well by the next act, or 8 s later |
| 6eed13a | 1 failed: `interlude` | |
| fe61dd6 | None failed | **11 failed**, all of recovery; well 9 s after the load ended |

At the end of each of those 11 acts all 64 shards served. Three had a server still suspected, three had seats still moving, and four had only replicas that
were still recovering; the first was well a moment later. Each run had fresh virtual machines. In one sample from outside, the last were a median 95% busy, and
over that run their hosts withheld up to 5% of their time. That may be why it did worse than d8448d7, but a regression has not been ruled out.
Witnesses logged 16 times that a server was dragging out an audit, mostly of honest ones.

## Where it could pass too easily

A second reader, who wrote neither the store nor the checker, found these. The checker is unchanged.

- **A lie excuses its whole key**, from P1 and R3 too, and the rogue need not hold that key's shard. For the four rogues that end
  suspected the excuse lasts from the order to the end, and no key is read back. Only the printed count of keys lied about would show a fault.
- **Receipts can vanish unseen.** A gateway logs nothing when it gives up those of an earlier run, or of a server that has ended. It waits
  a day for a witness, so within a run only the count of unconfirmed receipts can show one that is stuck. No rogue's union is held to R9 on one machine.
- **"Trusted" is the gateways' word**, which leaves out a suspicion for dragging out an audit. `ledgerwatch-lab chaos` counts those.
- **Any sign of trouble shows that an act's faults happened**, even one left from the act before. On eight machines nothing shows that the
  framer and the flooder acted.
- **The two receipts that are audited come from the reading back**, after the faults.
- Any unknown error from etcd's API counts as "in doubt". The checks of a revoked client and of too few signatures would pass if the gateway were dead.

## Mistakes

- The first load read only hot keys, so a rogue whose shards had none found nothing to lie about. A share of the reads now follow other calls.
- "No receipt is unconfirmed" passed on the eight machines because those receipts had been given up. The gateways' logs are now read too.
- Two simpler versions of `interlude` passed. They had more shards, and cut the witness off in place of pausing it.
