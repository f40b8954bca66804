# A verdict on each promise, under rules 4

> **Superseded** by [verdicts.md](../verdicts.md): these are of 6230474f, on real processes and one shared machine.

The numbers are those of [the promises](../../docs/promises.md). *Held* speaks only of these runs: that page names the open bugs which break a row.

## Rows below 100

`blackbox -seed 8128` played 180 scenarios, which are all but those of heavy loads, and made 2,028,689 calls. Every row that they judge held.

Of the nine with heavy loads, eight held, and with them rows 10 and 52. **`pay-overload` broke row 38** in three runs of three: [H3404](../bugs/bug-h3404-a-flood-refuses-payments.md).

Before the last fixes, at e57e796a, seed 5150 broke two rows on a full machine. Row 55 broke by [H3403](../bugs/bug-h3403-feigned-deafness-has-no-remedy.md), which is fixed.
Row 63 broke in five scenarios by [H1502](../bugs/bug-h1502-a-wide-transaction-starves.md), which is open, so **row 63 counts as broken.**

Rows 18 and 50 were not run with 240 servers or real power cuts. [24 servers](../what-rules-4-cost.md#after-the-last-fix) carried the peak in two runs of three, and `power-cut*` and `pay-clocks` held.

## Rows from 101

Three independent, model-run tests wrote these checks, which are not kept in the project. *Partly* means that all which was tried held.

| # | Verdict | What was seen |
|--:|---|---|
| 101 | held | Wiped a firm, then two members, then one beside a proven rogue: 400 records and 1816 calls right; 1 advised recovers, none lossy. |
| 102 | **broken** | As worded: under rules 4, three members without council stopped after 15 s (documented lease, here 15 s). Rules 3 and two-member failovers held. |
| 103 | partly | Four races of rival amendments, one councillor rolled back: one winner each. Three rolled back certified rivals: 4 halted for good. No equivocating councillor. |
| 104 | held | History 40 s, window 25 s, a clock +9000h then -48h, a wiped disk: nothing went early in 75 looks; newest versions outlived both. |
| 105 | **broken** | As worded (documented limit): 40 of 40 read requests' keys are in no log. All writes are in three; 87 consecutive signed seals chain. |
| 106 | held | Members' replay proved a false state root. Two colluders beside a stand-in, the third member dead, were proven by outsiders after 131 MiB. |
| 107 | held | A proven liar lost every seat, and stayed exposed at five gateways after all restarted, with its disk and a gateway's wiped. |
| 108 | held | Another firm's client delivered a real challenge: exit 8 while paused, 0 after a restart. Offline, the challenge is open; with the answer, cleared. |
| 109 | partly | 300 doctored histories: none passed as another history. Shortened says INCOMPLETE; skipped page invalid; deleter named. Not tried: three members signing a forgery. |
| 110 | held | Receipts, history and proof verify after their signer's firm left. 13fd760d's verify too; its verifier convicts nobody on rules-4 files. |
| 111 | partly | docs/verify.py and the verifier accept the same of 287 fresh or doctored files; 1 rejections differ (invalid or no verdict). No new verifier was written. |
| 112 | held | 7 files (empty, binary, 1 MiB, put three times, by transaction, never put) against an 8-version history: exactly the right revisions named. |
| 113 | **broken** | 1 of 56 checks failed under rules 3: H3423: 40 KiB of compared keys, nginx. |
| 114 | held | Rules 3 and 4: odd numbers, overflow edges, rival adds and gets after writes were right. |
| 115 | held | Rules 3 and 4: 10,000 adds to one key, at least 6421 a second, each version a true balance. |
| 116 | held | Rules 3 and 4: whole transactions through a crash, idle batches, frozen watchers queued nothing and caught up. |
| 117 | partly | Rules 3 and 4: true within the window, then 410; 410 before a recovery; future 400; retention shortened: 410 comes only once something is dropped. |
| 118 | held | Rules 3 and 4: 10,050 binary keys paged in order; random ranges equalled a real etcd's. |
| 119 | partly | Rules 3 and 4: 24 tags each had one shard, and were read while another shard was stopped; transactions stalled there (H2015, H3343) not tried. |
| 120 | partly | Rules 3 and 4: eight outcomes repeated alike through three interfaces, also after all crashed; a day's wait (H621) not tried. |
| 121 | **broken** | 1 of 87 checks failed under rules 3: W3424: a merely compared record gets 422. |
| 122 | held | Rules 3 and 4: 40 misreadable requests, direct and through nginx, were refused and changed nothing. |
| 123 | held | Rules 3 and 4: right through a key's life, also blind and through nginx; one of 20 rivals won. |
| 124 | held | Rules 3 and 4: etcdctl, Go, Node, Python and health checks worked; nine unsupported calls were Unimplemented. |
| 125 | held | Rules 3 and 4: gateways killed, servers paused: 3085 writes, 15 repeated, 15 refused; none applied twice or after 503. |
| 126 | held | Rules 3 and 4: shared clients closed amid calls and a crash: done once, classes true; followed an amendment. |
| 127 | partly | Rules 3 and 4: six kinds of lie were proven, and none reached an HTTP or etcd caller; forged signatures not tried. |
| 128 | held | Backups under payments: one moment, no key, absent if interrupted; restored server caught up; 23 damaged copies refused. |
| 129 | partly | No check failed, but the run stopped early at a script that a fix now refuses. L3441's script, run apart, got all 21 records back. |
| 130 | **broken** | 4 of 5 checks held. Failed: a published recover emptied its shard after its hour (H3447). |
| 131 | held | After a lossy recover revisions rose, and guards on lost revisions and versions failed. |
| 132 | held | A late disk froze and status warned; discard refused a sound copy, took the frozen one, which refilled. |
| 133 | **broken** | The run stopped as in 129. A second proposal still needs new councillors if the first's had started (H3445), so the guide has firms wait. |
| 134 | held | Rules 3 and 4: into another union: conflicts got status 4, nothing overwritten, deletes and histories carried. |
| 135 | held | Rules 3 and 4: just the changes, only in order, never over a program's put or delete. |
| 136 | held | Rules 3 and 4: interrupted listing and export of 21,000 keys resumed at their revision; 30 damaged files invalid. |
| 137 | held | Released disks, backups, proofs, 37 exports, 944 kept receipts survived upgrade, downgrade and switch; unknown formats refused untouched. |
| 138 | partly | As 129. The upgrade lost no write. Go programs must be rebuilt before the switch (H3448), which the changelog says. |
| 139 | **broken** | Upgrade lost no write. 9 of 10 checks held. Failed: older gateway and councillor still start (H2120). |
| 140 | partly | The product's rehearsal carried 46 keys with deletes and histories from a real 700a3bcd union. Not tried: an independent checker. |
| 141 | held | Three changes took effect at the quorum; absent members learnt them; propose, approve, publish and adopt repeated safely. |
| 142 | held | The council refused to evict two members, both at once and two dead ones in turn, despite --gone. |
| 143 | partly | Saw statuses 0-6, 8 and 10, and the verifier's 0-3, as listed. Not tried: 7 and 9. |
| 144 | partly | Status and metrics at most 1.0 s old; lost quorum, stopped shards and full disks shown. Not tried: the console. |
| 145 | held | A real Prometheus fired all five alerts on real faults (each `for` cut to 2 s), and none when well. |
| 146 | held | Files of 11 commands survived an unsynced ext4 shutdown; 13 empty flags, arguments and settings refused. |
| 147 | partly | Demo and founding script ran as written; units verify, and their commands and settings serve. Not tried: a running systemd. |
| 148 | partly | Rules 3 and 4: forbidden writes and reads were denied; no answer or receipt showed a hidden value; probing by overflow (A2221) not tried. |
| 149 | partly | One firm's councillor dead, its server playing six floods: amendments passed, shards served, honest peak 141 of 384 MiB. No hostile councillor tried. |
| 150 | held | Rival amendments refused in turn, through a link, after approve, and in 60 races; so was a rival succession. |
| 151 | held | Rules 3 and 4: both ports took a renewed certificate and CA; console files and policy name no other site. |
| 152 | **broken** | [Missed](../what-rules-4-cost.md#after-the-last-fix). |
| 153 | not run | H1287's marked test shows that it is missed. |
| 154 | held | While three firms flooded (686881 of their calls failed), a fourth's gateway kept 64 small calls under way: all 8637 succeeded. |
| 155 | partly | Rules 3 and 4: with TLS, another caller was served beside 10000 connections and 1.5 GiB of uploads; without TLS (H300) not tried. |
| 156 | partly | 80 MiB refilled in 23 s at --refill-mib 4, beside 2118 calls, none failed, slowest 0.1 s. Not tried: reads from a slow disk. |
| 157 | held | 32 MiB of records took 1.1 times that. At 384 MiB servers stopped at 69 seats. A nearly full disk took none until freed. |
| 158 | held | A server frozen 350 of every 380 ms lost its 5 seats in 4 s, stayed out, and was home 16 s after recovering. |

## The scripts of the bugs of 13fd760d

Of 105, 97 were right at 3ee07f52, just before three small fixes. These are the others.

| Script | Result |
|---|---|
| `returning-server-rereads-receipts` | It shows H2110. |
| `older-programs-start` | It runs an old build, which no fix reaches (H2120). |
| `unavailable-but-applied`, `large-txn-wedges-a-watch` | Their clients must change as the manual says. |
| `councillor-that-was-away` | Void, since its amendment is now refused. |
| `lie-behind-a-cut` | It fails whenever the rogue had no chance to lie. In eight further runs, the three that had a lie proved it. |
| `late-commit-cuts-history` | It missed its moment in three runs, and was right in two. |
| `K5` | Void in two runs of 18, and right in the others. In the one that we looked at, puts failed once its members had been paused away from the council. We did not trace that. |

`union-stays-down` was right in this run, but showed K19 in two of ten others.
