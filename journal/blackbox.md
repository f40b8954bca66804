# Checking from outside

> **Partly superseded** by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design. Its mark then: Partly superseded by [verify-then-act.md](superseded/verify-then-act.md): no lie is excused any more, [most allowances are gone](superseded/bug-t5-the-black-box-checks-allowances.md), and the findings before "the second design" are of mechanisms that have gone. The checker's other choices stand.

## The problem

The tests share code and assumptions with the store. An earlier checker did not, but it was never kept, its search timed out on a hot
key, and on separate machines it had seen no wipe, rollback or rogue. [`blackbox`](../internal/lab/blackbox/main.go) replaces it.
[docs/promises.md](../docs/promises.md) has the latest figures.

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

**A lie excuses only itself.** At first a lie excused its whole key, wherever it was. Now (lies.go) an answer
is excused only if it came between a rogue's order and its exposure, the evidence against that rogue names its key, its receipt is the rogue's,
and the key's history needs it. A rogue gets one, unless its lie is a replay or a mutation. The answer then counts as not given, and the rest
of the key is held to P1, P2 and R3. A leader that skips its round lies in every read, so those are instead moved back in time.

**Waves.** The first scenarios run as they always did, all at once. Newer ones follow, so as not to change what the first are up against.

## Can it fail?

| A build in which | `local -only` | |
|---|---|---|
| One voucher is enough | `amnesia` | Failed: 615 records lost, and 629 keys not linearizable |
| The floor is ignored | `amnesia` | **Passed.** The replica that has the writes returns with its voucher, and wins the election anyway |
| The same | `floor` | Failed: 336 records lost after a wipe, and 343 after a rollback. That replica vouches first, and is paused before the other does |
| Receipts leave a client's disk after `retention` | `keeping` | Failed: 69 receipts left after a crash, of 1,409 |
| Witnesses detain one server for ever | `clone` | Failed: it led nothing, and three fellows detained it. Every older verdict passed |

## What it found

**Receipts that one witness never confirms.** On eight machines at cbaf430, gateways gave up the receipts of five streams after two
minutes, while every server was trusted and those witnesses reported a lag of a second. All three servers had been rolled back, and
had lost power 20 to 35 s later. The scenario `interlude` repeats it on one machine: a witness vouches for the restored server and is
paused 50 ms later. With 500 ms it passed. Such a stream can be founded only by agreement with the witness's
own replica, which is no longer possible once the stream has ended and the shard has moved on. A dump of the witness at 6eed13a showed that: the stream
was audited to its end and not founded, though the one that continued it was. 89fc321 let that one's agreement serve for its ancestors' receipts.
Now an ended stream's are compared without it, and [the witness says that it cannot vouch for them](superseded/agreement.md).

**Receipts left the disk too soon.** A client had come to wait `grace` for a witness, but still deleted its files after `retention`, so a restart
lost older receipts without a word. That was found by reading, and mended in fe61dd6. On the eight machines retention is two minutes, and every gateway
loses power near the end. So the passes of R9 at dee0636 and d8448d7 say nothing of receipts that stuck in the first six minutes.

**A witness that returned released too soon.** In `keeping` it is away for longer than `retention`. On waking it released what it had audited before,
9 ms later and before it had read any report. So each gateway gave up about 120 receipts, and hiding a fork would have taken the honest witness being away
for `retention`, and not for `grace`. Mended in 693e180.

**A flooding firm starves itself.** In `flood` the servers share one core, and two firms have 6,000 and 2,000 callers that wait 2 s. In three runs the first got
1,701, 9,781 and 3,549 answers in 10 s, against 21,126 to 26,636, and most of its excess ended in doubt. No refusal said `overloaded`. The client shed
calls only after a server had said `Busy`, and otherwise sent the oldest first, which by then had no time left. Mended from 40e25ea to 05a8a6c ([overload.md](overload.md)).

**Slow recovery without spare processors.** At cbaf430 and 4,000 calls a second the two-core machines were about 80% busy, and 14 of 18 acts
ended before the union had recovered. The audit fell further behind with each. At 1,000 a second they were half busy, and the first nine
acts recovered in 0 to 7.4 s. On one machine, a server that had been cut off for 12 s spent 3.2 s of processor time on its return, against
2.7 s for serving that long, and sent 16 MB of full forms. Verifying their signatures one at a time was 45% of its profile.
[catching-up.md](superseded/catching-up.md) has what was done. **It is not cured.** One run each, with the same rate, seed and timetable:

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

The stricter checker, on one machine with six cores for it:

| Commit | Run | Verdicts |
|---|---|---|
| e8a0f41, before those changes | All at once, two of the cores shared | 4 of 318 failed: calls timed out, and keys went unread |
| 2335ad8, with some of them | All at once | 19 of 602 failed, likewise. No answer was wrong |
| e243734 | In three parts | 2 of 769 failed, both in `flood` |
| a280ab8 | In three parts | None of 786 failed |
| 98aa1e0 | The timetable on loopback, 600 calls a second | 2 of 64 failed, by the checker's own mistakes (below) |
| 53801f1 | The same | **1 of 64 failed**: 22 s after a power cut in a refill two replicas were still recovering, with processors to spare and an audit lag of 20 s. Not traced |

## Where it could pass too easily

A second reader, who wrote neither the store nor the checker, listed its leniencies, and most are closed. These are left.

- **An answer by etcd's API has no receipt**, so its server is unknown. While a leader skips its round, any stale read by that API on a
  shard that it has answered for is put down to it.
- **Not every receipt that is given up fails a run.** Two causes are allowed, and counted: its server was exposed or evicted as planned; or it is from a
  gateway's earlier run, and a witness has released it. The directory keeps no verdicts, so that witness may have confirmed it before. In `keeping` that goes for
  every receipt that is kept through the crash, and nothing shows whether the witness that was away then compares them. On several machines only
  the gateways' logs are judged, and not their counters. Unions whose outages outlast `retention` or `grace` are not asked whether any were given up, and a liar
  that wiped its log leaves one that nobody can confirm.
- **Suspicion by fellows alone counts only at the end of a run**, and not for an act's recovery.
- **An act needs one fresh sign** on a server that it strikes, and not one for each of its faults.
- **With short retention the receipts from amid the faults are released**, as on the eight machines, so their audit replays nothing.
- With two liars in a shard nothing is read back. The flood comes from clients that keep to the protocol.
- Any `Unavailable` without the words "no effect" counts as "in doubt", since a broken connection says no more.

## Mistakes

- The first load read only hot keys, so a rogue whose shards had none found nothing to lie about. A share of the reads now follow other calls.
- "No receipt is unconfirmed" passed on the eight machines because those receipts had been given up. The gateways' logs are now read too.
- Two simpler versions of `interlude` passed. They had more shards, and cut the witness off in place of pausing it.
- The first narrow excuse blamed two rogues' lies on honest servers, in a rehearsal whose record was not kept. One came 0.2 s before its act by the watcher's
  clock, so a spree now begins a second early. For the other, the likely cause is that dropping reads also dropped revisions that only they had named.
- `flood` at first demanded refusals for both flooders. The smaller one is served within its patience, and has no excess.
- A review of these changes found the acts' verdicts, rate, seed and timing as at e8a0f41, and tightened two things. A spree begins early only if its order comes in the act's first
  second. There, or if its harm shows only after the spree, one answer on a key that the proof names may pass where the old checker failed it. And in `flood` each flooder is held to its own
  refusals, since the sum let one hide the other's doubts. The revision that a conditional write names matters only once a lie is taken out: on 200,000 small histories with
  unnamed ones allowed, the search passed none that Porcupine failed. On one machine the next rogue's run now starts while the last is still being judged, which is no easier.

## 2027-01-05: the second design

All above is of the first design. Someone who wrote none of the second ran `bin/blackbox local`, whole, on 14 cores of a busy 32-core AMD EPYC
virtual machine. No run saw a lost write, a wrong answer or a framed server.

| Commit | Verdicts |
|---|---|
| 0bf603a | **5 of 884 failed**: one in `relay`, one in `end-terms`, three in `zombie` |
| b6d109f, with the two changes below | None of 888 failed |
| 3aecf96, after more mends to the servers | None of 888 failed |

**A receipt that was neither confirmed nor given up** (`relay`). A wiped server signed a refusal at position 6 of its stream number 1, before it was
shown a higher number. One witness had itself been wiped, and its record of that server began at position 6 of stream number 4. It took the refusal
for history that it had yet to replay, but nothing before position 6 could hold it, so it said "ask again" for ever. It now says that the position is gone.
Starting the union again from its saved disks showed both the fault and the mend.

**A check that was wrong** (`end-terms`, `zombie`). It demanded that every receipt be confirmed while the rogue kept its seats. But a receipt waits for
every holder that is not exposed or evicted, and one that its peers do not hear commits nothing. In those two scenarios the firms now evict the rogue once the
record is judged, and the same limits then apply. Every honest stream's receipt was confirmed, and the leaderships returned.
**One thing is newly allowed:** `zombie` goes on answering from a process that it has displaced at one witness, which can never confirm those answers.
About 400 of the rogue's own receipts are given up, with no proof and no admission, though no write is lost. The threat model now lists that limit.

`ledgerwatch-lab chaos`, which does call `Confirm`, passed seeds 1 to 3 at 5a0e225.

## The second design on eight machines

One run at 3aecf96, with the timetable unchanged, on nine four-core AMD EPYC virtual machines that were about 70% busy. All 84 verdicts passed, over 2,492,981 calls.
Each of the 18 acts had recovered within 8.5 s of its last step. The first design's failed run had two-core machines, so the two cannot be compared.

    bin/blackbox prepare -dir U -hosts A,B,C,D,E,F,G,H -port 7000 -outside    # then copy U to all nine
    bin/blackbox host -dir U -out DIR -host A                                 # on each of the eight
    bin/blackbox watch -dir U -out DIR                                        # on the ninth, in the same second

Three things passed that deserve a look:

- After a plain rollback, gateways briefly called shards `lost`, which advises a waiver. We read that as an old disk that had not yet replayed its peers, and so saw none with data.
  It now waits until it has. The next run saw no such report.
- Honest servers that lost their disks cost 4,687 receipts, which were given up unconfirmed. No write was lost.
- Seven times an honest server ignored an honest peer, on one shard, for 10 s. We have not traced why.

A second run, at a0675fd, also passed all 84 verdicts, over 2,503,562 calls. Each act had recovered within 6.4 s. Lost disks cost 5,541 receipts, and a peer was ignored five times.

## Two failures that came and went

A later check, whose records are lost, saw one liar that was only suspected, and one history that was not served. Neither said why. We made the
checker print the gateway's answer, and repeated the likely scenarios with new seeds, many at once on eight cores, at 2c39427:

| Scenario | Runs | Failed |
|---|---|---|
| `twin`, alone and with an accomplice; `fork-client`; `end-terms`; `zombie` | 25 to 27 each | None. We had guessed `twin` |
| `lie-then-silent` | 27 | 1: suspected, and never proven |
| `censor` | 24 | 4: a history was refused. 2: receipts waited for over 40 s |
| `invented-snapshot` | 48 | 47: one to three receipts were given up |

**A lie that came too late was never shown to anyone.** A client hands a false reply to the witnesses at once, but only if its call is still waiting. Otherwise the reply
goes with the reports, and a witness that is stuck was shown only the last reply and the accepted ones. The proof needs the false entry itself. So a lie that came after its
caller had given up, and was not the last in its batch, went unproven once its server fell silent. That broke P3. We did not catch it in the act again, in 276 runs. But with the immediate hand-over
taken out, 2 of 63 runs failed in the same way, both with the lie first of two replies. Now a client also shows the replies that it did not accept (9435290), and the same build failed none of 188.

**A call waited out its time at a leader that had been replaced.** It had nothing to do with histories, which are just the only calls that the checker does not repeat. A call's attempts waited
0.7, 1.4, 2.8 and 5.6 s. Followers replace a leader that gives no receipts after about 7 s, but the fourth attempt sat at that leader until 10.5 s, and a gateway gives up at 10.
Now a long wait takes at most half of the time that is left. None of 47 runs failed after that, and after the second change below.

## Three checks that were replaced

The first two have [since been put back](#two-allowances-taken-out-again). Each demanded what [the threat model](../docs/threat-model.md#every-limit) lists as a limit. No time limit, load or seed changed.

1. `invented-snapshot` displaces its own process, whose last reads can then never be confirmed. The rogue's receipts may now be given up, but of one stream only, and no more than that shard answered in the
   second after the order. Every write must still be read back.
2. `censor` is ignored by its peers for 40 s and more, and confirms nothing meanwhile. Like `end-terms`, it is now evicted before receipts are judged, which excuses none of them. Seats, histories and the export are judged both before and after.
3. `farewell` failed when it was new: a leader was rolled back while a witness was down, and 1,690 receipts were given up, with an admission for only the last of its streams. The store now confirms the writes among those
   from its history (640abf0). The rest may be given up, for that one server and that one witness.

Someone who wrote neither these nor the mends read them, and found the second as strict as before. The first and third excuse only listed limits, but cannot tell a write that is given up from a read.
So only `TestWriteIsConfirmedThoughItsStreamIsLost` holds the store to confirming those writes.

## What the check gained

New scenarios: `farewell`, `kept` (a gateway that keeps receipts is killed six times), `restore`, `transfer` (an export under load, `--since`, a damaged and an interrupted import), `firms` and `two-losses`.
`kept` at first failed by two mistakes of its own: it did not escape a key in a path, and looked for the wrong word in the verifier's text.

**A power cut took the logs.** On several machines the members' logs were on the union's disk, and nobody syncs a log. Where a power cut really drops unsynced writes, a host's verdicts on panics and on receipts given up
were therefore of the last minute only. The logs now go beside the record.

Still lenient: a host counts its verdicts anew after each power cut, so read its whole output, and not its last line.
No scenario has rival moves, expiring history, programs of two versions, a memory limit or a stranger at a server's port.

## The second design on two-core machines

Eight two-core AMD EPYC virtual machines, and one of four cores for the load, with the timetable unchanged.

| Commit | Build | Acts that ended before the union had recovered, of 18 |
|---|---|---|
| 0b488bd | As it was | **4**. The other 80 verdicts passed |
| b97b292 | With a log line a second for each recovering shard; stopped after the verdict on P2 | **5** |
| 63094cc | The same, with the two mends above and profiles; stopped after the last act | **8**, and one host's lab twice took over a minute to start |

No run that was judged had a wrong answer or a lost write, and every liar was exposed within 14 s. We first blamed timers, since the servers used only 0.3 of a core each. But that was all that there was:
the machines' virtual network and their hosts took about a third of the two cores, and the gateway a tenth. The logs show where the time goes.

- After a restart, a server builds and replays two whole segments for each seat, and replays two more. On the slowest machine one took 20 s to arrive, and its shard waited 26 s for join grants.
- A replica with no records verifies each step of joining by a new segment, at about a second each. Then comes the snapshot, and then 4 s of history, in asks of 1,024 versions, one at a time.
- Each liar's seats go to the servers that are left, so the last acts find up to 14 seats on a server that began with 8.

## The last runs

No limit, load or seed changed. Runs at one commit were made at the same time, on sets of machines of their own, and not one after another.

| Commit | One machine, in parts | Eight two-core machines: acts that ended unwell | Eight four-core machines |
|---|---|---|---|
| 9435290 | All 1,265 verdicts passed | | |
| a6f17eb | All 1,289 passed | | |
| d881e14 | The first wave only: all 883 passed | | |
| 664f466 | All 1,289 passed | **3, 3 and 3**, in three runs | Passed |
| d4587e4 | **1 of 1,289 failed** | None | Passed |
| fdb72d2 | All 1,289 passed | **1**, on the same machines as the row above | Passed |

So the aim of three passes running on two-core machines is **missed**. The ten acts that failed were the last, a rollback and then a power cut (4 times); `false-grant` (3); `fork` (2); and a power cut in a refill.
At their ends 50 to 64 of the 64 shards served. Every other verdict passed, and each union was whole within 2 s of the end of its load. At 664f466 the two-core machines were 61 to 83% busy on average.
The code hardly differs between those rows, so the run that passed probably had faster machines. On four cores every act had recovered within 9 s.

**The failure at d4587e4 is not traced.** After `storm`, s7 had the first seat of one shard, and was not handed its lead within a minute. Every shard served, and the logs show nobody suspecting or ignoring s7.
It happened in one of six runs of that scenario. Nothing was mended, so the later pass does not answer it.

`ledgerwatch-lab chaos` passed seeds 1 to 3 at 9435290, and seed 1 at d4587e4.

### Two allowances, taken out again

The changes for `invented-snapshot` and `censor` above were made because those runs failed, and each let through something that had failed before. So they were not as strict as what they replaced, and both are put back.
Those scenarios fail until the store is mended. For the first, a witness needs a way to confirm a read from a displaced stream that two firms cannot abuse. For the second, a peer that is ignored must still be able to confirm.
The newer scenario `farewell` keeps its allowance, for the receipts of a server whose disk was rolled back while a witness was down.
