# A verdict on each promise

> **Current.** The last runs were on f742eeff, which has the last fix, with real processes on one machine.

The numbers are those of [the promises](../docs/promises.md). *Held* speaks only of these runs: that page names the open bugs which break a row.

## After the last fix

**No run lost, doubled or tore an acknowledged write, gave a stale value, or framed an honest server.** Many promises have no verdict from real processes: those that neither list below names.

### Every scenario

`blackbox` played all 237 scenarios once, with the fresh seed 270110 and real disks: 4,197,749 calls in 13 minutes, 20 unions at once on 32 cores. None was repeated.

**236 held. `lease-amendments` failed rows 3, 19 and 20,** all of it on [the gateways' own records](bugs/bug-judge-does-not-know-the-beacon.md), which the judge does not know. Those rows held in every other scenario.
These held wherever they were judged: 1, 2, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 21, 22, 23, 24, 25, 26, 27, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44, 45, 46, 47, 48, 51, 52, 53, 54, 55, 56, 57, 58, 59, 60, 61, 62, 63, 64, 65, 66, 67, 68, 69, 169, 170, 171, 172, 173, 174, 180, 200, 202, 203, 204, 280, 281, 282. Rows 18 and 50 need several machines.

### An independent record

A model-run tester's own load and checker made 353,294 calls in eight runs, under 184 faults, with disks in memory. It caught all 37 errors that were planted in a record. It shared its cores with CI.

| Verdict | Promises |
|---|---|
| Held | 1, 3, 6, 7, 12, 19, 22 to 26, 30, 31, 33, 36, 37, 50, 58 to 60, 62, 66, 68, 101, 121, 123, 170, 207, 211, 222, 227, 228 |
| Held in the part that it could see | 2, 9, 14 to 16, 20, 21, 32, 35, 40, 43, 47, 53, 61, 63, 65, 104, 114 to 118, 125, 141, 169, 171, 172, 174, 197, 208, 209, 212, 213, 216, 235, 238, 243, 258, 280 to 282 |
| **Broken** by a known issue | 120 (H621); 210 and 224 (a jump ends consents); 214 (undated gets); 225 (a spent consent under rules 5) |
| **Broken once, not traced** | 13. In one run on full cores, 801 payments and calls failed in the seconds after the last fault. Every shard was whole after 11 s. A second run, with priority on its cores, failed none |

Its first runs, on 51454f58, also broke 68 and 195 by the known starving of value comparisons. It broke 32, 33 and 213 while the host withheld half of its cores.

### The scripts of earlier bugs

216 scripts ran: most on 51454f58, and those of the collapses on f742eeff. 198 are right. Four of those had shown their bug, and several had been void, on shared cores while the host withheld half its time, and were run again on calmer ones.

| Result | Scripts |
|---|---|
| Show a known issue | `second-restore-revives-given-up-writes`, `receipts-show-more-than-was-paid`, `jump-ends-a-consent`, `payments-need-the-new-council` |
| Show what a caller or its library does, or a missing feature | `unset-variable-empties-a-record`, `repeat-without-a-key-applies-twice`, `python-watch-gets-anothers-events`, `node-watch-skips-its-first-change`, `large-txn-wedges-a-watch`, `unavailable-but-applied`, `no-lock-service` |
| Void, as they do not reach their trigger | `K5`, `K6`, `councillor-that-was-away`, `lie-behind-a-cut`, `longer-base-blocks-a-founding`, `receipts-lost-to-one-bit`, `stand-in-backlog-overflows-batch` |

All eleven scripts of the collapses passed, once each on a calm host. Their bar is low: after three firms return, calls still failed for 18 and 24 s in two of them.

## The run before, on 8f8f15d9

`blackbox` played all 237 scenarios once, with seed 1: 3,980,504 calls in 12 minutes. It ran 20 unions at once on 32 cores that had other work too, with their disks in memory.
Every scenario reached its end, and none was repeated or set aside as starved.

**236 scenarios held, and `pay-overload` broke row 38.** No scenario lost an acknowledged write, gave a stale read, tore a payment, framed an honest server or left a scripted lie unproven.

| Rows | Verdict | Evidence |
|---|---|---|
| 38 | **Broken,** by the open bug H3404 | Beside one firm's flood, 1 of 676 payments failed. It was another firm's, and was refused after 2.9 s, with no effect. The row held in the two floods without payments. |
| The other 78 that the run judges | Held | Rows 3, 6, 37 and 40 were judged in all 237 scenarios, row 1 in 234, row 62 in 226, the books in 66 or more, and leases in 10. Many rows have only one scenario. |
| 12, 35, 52 and 63, among those | Held, but their bugs stay open | `pay-failover`, `firm-returns` and `gateway-abandons` each held here, and [each has broken before](#earlier-runs). One pass does not show that they are mended. H3242 and K19, of row 52, have their own tests. |
| 201, 205 | No verdict of their own | The six `archive-` scenarios, which check them, held. |
| 18, 50 | Not judged | They need [several machines](../docs/promises.md#on-separate-machines), where row 18 is broken and row 12 does not hold. |

It was one seed, and disks in memory say little about slow syncs.

Two small mends came after that build, so this run does not cover them:

- 496ed061 dates an archive that lags by its entries ([W4202](bugs/bug-w4202-a-lagging-archive-looked-current.md)). It has a Go test. No scenario noticed that bug.
- 7a23d4c9 changes only the simulator ([K4201](bugs/bug-k4201-a-rogue-that-could-not-mend.md)).

## Earlier runs

These were on eight cores of a shared machine, and on the builds from 4ad42a4c to 8298228d. Few were on the last of those.

`blackbox` played 232 of its 237 scenarios in 456 runs, with over six million calls. Nearly all had seed 1, and 173 also had a seed from 2 to 4.
It left out `firm-returns` and `pay-overload`, which are known to break, and the three `lease-` scenarios with a rogue.
After the first forty runs the unions' disks were in memory, because the machine's disk was busy with other work. So these runs say little about slow syncs.

**No run lost an acknowledged write, gave a stale read, tore a payment, framed an honest server or left a scripted lie unproven.** Every row that the scenarios judge held, except these:

| Row | Scenario | What was seen | Now |
|--:|---|---|---|
| 282 | `lease-*` | A wrong answer, with no need of a fault. Two or three deletes of a range in 40 left a key from before their revision. | Mended by [fences](fences.md). It has held in every run since. |
| 63 | `mixed-time` | After a pause of 13 s, a third of the payments were refused for 80 s, in two runs of two. | It held once after [the mend of contention](contended-shards-in-turn.md), and again in the last run. |
| 47 | `pay-firms` | A change of councillors pauses writes for 2 s. Payments then queued for 8 s, and 10 of 1,655 were refused. | Likewise. |
| 63 | `gateway-abandons` | After that mend, payments fell to a quarter. Once the rogue had died, a transaction on every account took 14.2 s, where 10 are allowed. | **Open.** It was one run of five, with eight unions on eight cores. The cause was not traced. It held in the last run. |
| 12 | `pay-failover` | Servers complained that others kept stalling, and stand-ins still had seats after 60 s. | **Undecided.** It broke twice while its cores were full, and held once, and again in the last run. CI does not draw it. |

Rows 35, 38 and 52 held here, but have open bugs. So **row 38 counts as broken,** by H3404. Rows 18 and 50 need [several machines](../docs/promises.md#on-separate-machines), and were not judged.

Five early runs were starved, with eight unions on eight cores and the busy disk: `damage`, `pay-graceful`, `pay-failover`, `mixed-firm-dies` and `mixed-time`. They broke only promises of time, and count as void.
`damage`, `pay-graceful` and `mixed-firm-dies` held with more room. CI now plays 12 unions at once on 32 cores, where it played 20.

## What the earlier runs judged for the first time

| Rows | Scenarios | Verdict |
|---|---|---|
| 280, 281 | Seven `lease-` scenarios, with kills, pauses, cuts, amendments, sleeping shards and leaps of the clocks | Held. In `lease-clocks`, for example, 17 of 551 guarded writes came from former holders, and each was stopped. |
| 173, 174 | `policy` | Held in 10 runs or more |
| 204 | `revert` | Held in 10 runs or more |
| 31 | `export-parts` | Held in 10 runs. It does not import the parts. |
| 200 to 203 | `archive-pause`, `archive-cuts`, `archive-outage` | Held. They read all the archives together, and forge none. |

The rows under "Outside that check" have only Go tests. Rows 101 to 158 were [last judged independently](superseded/verdicts-under-rules-4.md) under rules 4.

## Checks that were wrong

- **`archive verify` let a shortened archive pass.** Commit ca7274db excused the last three seconds of a server that has left a shard, and measured them by the times of its own files.
  Such a server could sign its files again with later times, and drop any part. A test with a drained server got no finding at all.
  The seconds now go by the clocks in the receipts. A stand-in also owes the beginning of its turn, unless it has a checkpoint. No false value could pass, since each is held against a receipt.
- **`rot-unread` spoilt nothing.** `format-4` keeps large values outside the log, where the scenario did not look. It, `rot` and `damage` now spoil both kinds of file. The scenario had said that it was not played, so it never counted as held.

Two earlier excuses are gone. The test that skipped two failing seeds went with the code that it tested, and a `recover` no longer excuses revisions after its end (`TestARecoveryExcusesNoRevisionAfterItsEnd`).
A search by Porcupine that does not finish counts as undecided, in `blackbox` and in the lab's history. `blackbox` does not start one on a key with over 200 calls or four writes in doubt, which it judges by revisions alone.
