# Journal

One file for each design decision and each bug: the problem, the options with their numbers, and what we got wrong.
A figure is measured unless it is marked as arithmetic. Nobody needs the journal to use, run or audit the store.

Ledgerwatch is on its third design, and most entries are about the first two. Each is marked at its top as *current*, *partly superseded* or *superseded*,
and the index lists [current decisions](#current-entries) and [bugs of today's code](#bugs) apart from [what is superseded](#superseded-entries). **Begin with [the twelve that matter most](#read-these-first).** Apart from that mark, an entry says what we believed when we wrote it, in the words of its day.

**The second design is at commit 700a3bcd.** A file that an entry names without a link is there, as are that design's glossary and its numbered rules R1 to R22:
try `git show 700a3bcd:docs/glossary.md`, or `docs/architecture.md`. That commit's `journal/README.md` explains still older words. A link in a superseded entry leads to today's file, which may have been rewritten.

The *intended load*, or *peak*, is 190,000 operations a second on 240 servers and 2,000 shards.

## Read these first

Read [the concepts](../docs/concepts.md), and then these twelve in order. They explain today's design, and the rest is for looking things up.

1. [third-design.md](third-design.md): why all three members sign every result, and what that costs.
2. [closing.md](closing.md): the one way in which a shard's members change.
3. [who-is-replaced.md](who-is-replaced.md): why plainer policies hang.
4. [council.md](council.md): a consensus library, kept off the data path.
5. [proofs-from-signed-roots.md](proofs-from-signed-roots.md): proofs that need nothing from the accused.
6. [direct-reads.md](direct-reads.md): gets with no entry in the ledger, and a fork that the design had missed.
7. [transactions-on-a-shard.md](transactions-on-a-shard.md): locks and balances under a coordinator that nobody trusts.
8. [claims.md](claims.md): one signed statement for listings, watches and exports.
9. [disasters-in-the-third-design.md](disasters-in-the-third-design.md): going on after lost disks or a lost council.
10. [model-of-epochs.md](model-of-epochs.md): what an exhaustive search found.
11. [old-attacks.md](old-attacks.md): what became of each attack on the earlier designs.
12. [where-the-peak-goes.md](where-the-peak-goes.md): what a call costs, and what did not make it cheaper.

## How the first design failed

The first design (last at f721e62) followed PeerReview closely. A replica acted on each message at once, a client accepted the leader's signature alone, and witnesses replayed the log afterwards.
But an honest server can lose its disk, and must then be able to clear itself. So any server could answer a demand for its log by saying that it was lost. Together those gave a rogue a way out: **act, and then plead loss**.

We met that one case at a time, and mended each with a mechanism of its own: for [a lost log](lost-logs.md), for [a lie signed at an old position](choosing-a-position.md), for [a restart from an invented disk](agreement.md),
for [two lost disks in turn](testimony.md), and for [a witness with no records](second-opinion.md). Each review found new holes in the gaps between them. We wrote then that we had "mended each attack, and not its kind", and went on doing so.

Meanwhile [the simulator](simulator.md) passed tens of thousands of runs. It judged the rogue's conduct, and not what clients were told. It skipped the history of any shard that was lied on, and about half of its runs ended in an excuse that we had added
when some seed failed. Its rogues did only what we had thought of.

**A review from outside found the failure, with tests.** One firm could erase a shard, plant records under an honest client's name, stop a shard for good, serve stale reads, or have a write applied twice. It stayed trusted, and left no proof.
We then rewrote the simulator to [judge by outcomes, with a rogue that has no script](oracle.md). In 1,200 runs of the unchanged protocol it found split brains and erased writes by itself.

The [second design](verify-then-act.md) removed that cause: nothing was acted on until it had been replayed, and two firms signed every result.
But two signatures of three are not final, and the patches for that never converged. [The third design](third-design.md) takes all three.

## Current entries

**Accountability**

- [proofs-from-signed-roots.md](proofs-from-signed-roots.md): the third design's proofs, three ways in which they could have framed a server, and what they leave to challenges.
- [audits-from-outside.md](audits-from-outside.md): who may replay a ledger without holding it, and what paces spot checks.
- [upgrades.md](upgrades.md): switching the rules of a running union, and changing its firms. *Partly superseded.*
- [the-upgrade-to-rules-5.md](the-upgrade-to-rules-5.md): why shards stand still before the switch, what going back needs, and what the first rehearsals found.
- [deleting-old-service.md](deleting-old-service.md): what went with service under rules 1 to 4, and what must stay for their data.

**Shards, epochs and servers**

- [third-design.md](third-design.md): why all three members sign every result, and what that costs.
- [closing.md](closing.md): what the rule for closing an epoch left to decide.
- [witnessing.md](witnessing.md): how proofs are built and spread, what a challenge may demand, and the guards of a resumed machine.
- [council.md](council.md): why the council runs one short CometBFT chain for each term, and the traps of that library.
- [slow-machines.md](slow-machines.md): counting a server's stalls; and two stalls of the union's time.
- [who-is-replaced.md](who-is-replaced.md): the policy, and what goes wrong without each of its rules.
- [reference-sessions.md](reference-sessions.md): sessions that are never forgotten, and who can test a guess through an idempotency key.
- [bug-era-under-an-old-charter.md](bug-era-under-an-old-charter.md): a leader could keep an era from beginning.
- [reference-checkpoints.md](reference-checkpoints.md): the rule for checkpoints that keeps a proof small.
- [third-simulator.md](third-simulator.md): an oracle that reads every frame, what it found, and how it finds each planted bug.
- [model-of-epochs.md](model-of-epochs.md): the model of the third design, and three faults that it found in recovery.
- [driving-the-third-design.md](driving-the-third-design.md): pings that pass every queue, a server started twice, and what batching gains and costs.
- [thin-shards.md](thin-shards.md): what a call costs among 2,000 shards, and what each saving gains.
- [at-most-once.md](at-most-once.md): sessions for signed writes. *Partly superseded.*
- [connections.md](connections.md): the transport. *Partly superseded.*
- [where-the-peak-goes.md](where-the-peak-goes.md): the budget of a call, what makes the tail and the refusals, and eleven things that did not pay.
- [the-budget-of-a-call.md](the-budget-of-a-call.md): 240 servers with a core each, a call against its limits, and trials that halved it or failed.
- [the-deciding-goroutine.md](the-deciding-goroutine.md): what the fifth rules cost, by cause, and what runs for over a millisecond.
- [measuring-afresh.md](measuring-afresh.md): every run behind the page on performance; the peak's tail rises when the device stalls.
- [the-peaks-tail.md](the-peaks-tail.md): what a server writes, pacing the index, and a witness that walked too far.
- [attacks-on-the-servers-speed-work.md](attacks-on-the-servers-speed-work.md): pacing stalled no write, and a starved union stays down with or without the new ticks.

**Storage**

- [trie-shape.md](trie-shape.md): fanout, leaf size and the distance between roots. *Partly superseded.*
- [store-of-copies.md](store-of-copies.md): a ledger with gaps, records that are stored only when final, and a fill that edits a draft.
- [own-log.md](own-log.md): a log of our own, so that bytes reach the disk once. *Partly superseded.*
- [overwriting-the-log.md](overwriting-the-log.md): zeros and recycled files halve a sync, and how recovery still finds the end.
- [eighty-minutes.md](eighty-minutes.md): running for longer than the retention, and which files to collect. *Partly superseded.*
- [reading-ahead.md](reading-ahead.md): data larger than memory, and how a server goes on while its disk reads.
- [beyond-memory.md](beyond-memory.md): reading ahead, caches, and the space and time that storage takes. *Partly superseded.*
- [what-grows-with-the-data.md](what-grows-with-the-data.md): descriptors, an idle server's garbage, the scrubber's pass, and an import's memory.
- [a-shard-at-its-real-size.md](a-shard-at-its-real-size.md): two million records in one shard, where a refill's time goes, and a format that we did not build. *Partly superseded.*
- [hints-and-annexes.md](hints-and-annexes.md): format 4, its figures beside format 3 and Pebble, and why its targets conflict.
- [deleted-keys-and-earlier-versions.md](deleted-keys-and-earlier-versions.md): listings leap over deleted keys, and an export's pages bring their histories.
- [what-has-expired.md](what-has-expired.md): the state says what has expired, and whose word counts where it cannot.

**The charter and disasters**

- [sites.md](sites.md): keeping a shard's copies in three buildings, and adding a field to the charter.
- [placement.md](placement.md): which servers hold a shard. *Partly superseded.*
- [scatter.md](scatter.md): few peers against many. *Partly superseded.*
- [successor-charter.md](successor-charter.md): the third design's charter, and why a successor union's file continues its predecessor's.
- [amendments.md](amendments.md): changing members, keys and homes without a master. *Partly superseded.*
- [disasters-in-the-third-design.md](disasters-in-the-third-design.md): ranking disks by their receipts, successors, and approving an amendment with no file passed round.
- [leases.md](leases.md): why members hold a lease from five councillors of eight, and what a `recover` with a base waits for.
- [no-state-frames-a-server.md](no-state-frames-a-server.md): four invariants in place of a list of false states, and the test that fails without each (A1542).
- [salvage.md](salvage.md): a late disk's writes go into a file, and why the copy still waits for others to hold the shard (L3323, H462).
- [the-archive.md](the-archive.md): a file a second, how any receipt proves a version and shows no other, and `revert`.
- [one-recovery.md](one-recovery.md): a model of fencing a shard before a final decision, why that was not built, and what was taken from it.
- [restoring-from-archives.md](restoring-from-archives.md): which restores count against an archive, the span in doubt, and what real processes and a thousand sequences found.
- [one-rule-for-disks.md](one-rule-for-disks.md): why the servers that a `recover` names ask every server, and judge by the commands' rule.
- [amending-through-the-council.md](amending-through-the-council.md): a signed amendment stays pending until `charter publish` has it certified.
- [replacing-every-member.md](replacing-every-member.md): every server and councillor is replaced under payments, a watch and exports, also on narrow links.

**Reads, listings and watches**

- [history.md](history.md): versions that outlive the logs, and the writes that a fork discards. *Partly superseded.*
- [range-claims.md](range-claims.md): exports from ranges that two members sign, and an import that only creates. *Partly superseded.*
- [claims.md](claims.md): one kind of claim for old reads, listings, watches and exports, and the proof of a false one.
- [watch-ticks.md](watch-ticks.md): shards tick only for a watcher that has a change to give, and what eight watchers cost. *Partly superseded.*
- [cheaper-claims.md](cheaper-claims.md): rows read in groups, and one walk for all watchers.
- [idle-shards-sleep.md](idle-shards-sleep.md): idle shards make one entry a minute, and one watermark settles thousands for a reader.
- [idle-servers.md](idle-servers.md): all servers tick and ping at the same moments, and what an idle one costs.
- [many-keys.md](many-keys.md): pages among three million keys, old versions and deleted keys, and eight gateways watching.
- [sharing-watches.md](sharing-watches.md): a gateway's watchers share one subscription, and a slow one has no queue.
- [direct-reads.md](direct-reads.md): gets that each member answers by itself, and a fork that the design had missed. *Partly superseded.*
- [asking-again.md](asking-again.md): direct reads of keys that keep changing, and a shorter way that the model refused.

**Transactions**

- [transactions-on-a-shard.md](transactions-on-a-shard.md): where locks and balances lie, how shards end and forget transactions, and four wrong turns. *Partly superseded.*
- [coordinator.md](coordinator.md): the order in which a transaction takes its shards, and what a payment costs. *Partly superseded.*
- [payments-rounds.md](payments-rounds.md): a profile of payments, when they take a fourth round, and why the gate opens no faster.
- [ending-abandoned-transactions.md](ending-abandoned-transactions.md): one participant gathers the votes, and a server bounds its errands.
- [gets-take-no-locks.md](gets-take-no-locks.md): how a get of a busy account is fresh without a lock.
- [balanced-books-and-consents.md](balanced-books-and-consents.md): how the shards keep a total, and how several firms sign one transaction.
- [one-way-to-wait.md](one-way-to-wait.md): how transactions queue for locks and give way, and why the first rule thrashed.
- [what-a-payment-costs.md](what-a-payment-costs.md): what tags, smaller steps and outcomes that wait gain, and why the cost is not halved.
- [three-firms-sign-what-is-only-read.md](three-firms-sign-what-is-only-read.md): why a snapshot needs three claims, and what the check of books, consents and batches found.
- [adds-wait-in-runs.md](adds-wait-in-runs.md): how an account takes payments while another's shard is stopped.
- [rights-for-each-caller.md](rights-for-each-caller.md): where a gateway checks its policy, and why its access log drops no line.
- [batches-of-payments.md](batches-of-payments.md): many payments in one transaction, each with its own outcome and receipt.
- [etcd-leases.md](etcd-leases.md): why a lease is a record that gateways end by their own timers, and why a value's salt names it.
- [gets-as-the-time-lapses.md](gets-as-the-time-lapses.md): why some gets wait once the whole council has died, and a mend that costs too much.
- [the-deciding-shard.md](the-deciding-shard.md): why one named shard decides each transaction, and why the others still keep its outcome.
- [faster-payments.md](faster-payments.md): the roofline of a payment, three rounds or four, and why its p99 is still missed.

**Gateways and clients**

- [stalls-and-lost-links.md](stalls-and-lost-links.md): name servers, pipes, disks and links that stopped a gateway, and how callers get to another.
- [gateway.md](gateway.md): etcd's API and HTTP. *Partly superseded.*
- [keeping-receipts.md](keeping-receipts.md): receipts and confirmation for every caller. *Partly superseded.*
- [through-gateways.md](through-gateways.md): the main job beside etcd, and why shorter batches do not pay.
- [cheaper-doors.md](cheaper-doors.md): a fast lane for HTTP, and the main job beside etcd under rules 5.
- [losing-a-gateway.md](losing-a-gateway.md): a pulse for etcd's Go client, letting calls go, and hasty gets in nginx.
- [grpc-server.md](grpc-server.md): grpc-go nearly doubles what a gateway costs, so our own server learnt streams.
- [cheaper-calls.md](cheaper-calls.md): what a plain call costs a gateway at each door, and the union beside etcd.
- [gateway-pipeline.md](gateway-pipeline.md): a gateway that overlaps its work; each tuning trick on and off; grpc-go again. *Partly superseded.*
- [the-start-of-time.md](the-start-of-time.md): how the councillors' time gets above the revisions that they know nothing of.
- [expiry-by-age.md](expiry-by-age.md): why things expire by the members' timers, and how two receipts prove that time has passed.
- [revisions-by-timers.md](revisions-by-timers.md): councillors keep the time, and others know it as an interval.
- [servers-by-intervals.md](servers-by-intervals.md): what a server does with a time above its own, or with none.
- [gateway-cost.md](gateway-cost.md): where a gateway's processor time goes. *Partly superseded.*
- [sending-again.md](sending-again.md): when the third design's client sends a call again, what it does under overload, and what a call costs. *Partly superseded.*
- [one-window.md](one-window.md): one rule for how much clients and leaders have under way, and for fair shares.
- [overload-is-demand.md](overload-is-demand.md): an overload is told by demand, and no longer by refusals; stalls need no excuses.
- [one-scheduler.md](one-scheduler.md): one scheduler in each server, credit in replies, and scarce processors in the simulator.
- [refusing-at-once.md](refusing-at-once.md): H1286; one rule for which calls may wait, at a shard and in a client that is short of processor time.
- [console.md](console.md): the console, polling, metrics and the OpenAPI file. *Partly superseded.*

**Checking and measuring**

- [bug-h3401-a-slanderer-holds-up-a-drain.md](bug-h3401-a-slanderer-holds-up-a-drain.md): open; a rogue at home keeps a draining server seated.
- [changed-fault-tests.md](changed-fault-tests.md): which fault tests became weaker with rules 5, and what was put back.
- [bug-h3403-feigned-deafness-has-no-remedy.md](bug-h3403-feigned-deafness-has-no-remedy.md): status advised only mending a sound network.
- [bug-l3600-a-bound-on-a-leapt-version.md](bug-l3600-a-bound-on-a-leapt-version.md): a guard with a large bound overwrote a put after two restores.
- [bug-h3604-a-hold-refuses-a-whole-series.md](bug-h3604-a-hold-refuses-a-whole-series.md): open; overlapping imports can need a new export after a restore.
- [bug-h3404-a-flood-refuses-payments.md](bug-h3404-a-flood-refuses-payments.md): open; payments fail beside a flood.
- [bug-k45-two-plants-go-unnoticed.md](bug-k45-two-plants-go-unnoticed.md): two planted bugs needed new scenes.
- [verdicts.md](verdicts.md): each promise, checked after the last fix.
- [levelling-off.md](levelling-off.md): memory and disks over 100 minutes of a steady load.
- [what-rules-4-cost.md](what-rules-4-cost.md): a light load, before and after the fixes since 13fd760d.
- [crooked-gateways-and-wrong-clocks.md](crooked-gateways-and-wrong-clocks.md): payments beside a gateway that cheats and clocks that are wrong, and a judge of strict serializability.
- [lab.md](lab.md): faults, load and histories on real processes. *Partly superseded.*
- [lab-third-design.md](lab-third-design.md): councillors in the lab, what the council costs, and a wrong guess in the model of a delete.
- [full-shape.md](full-shape.md): 240 and 1,000 servers on separate machines, with real power cuts and wrong clocks.
- [rogues-third-design.md](rogues-third-design.md): how a rogue wraps the real server, and what playing them found.
- [chaos.md](chaos.md): random faults and hostile input on real processes, and what they found. *Partly superseded.*
- [blackbox.md](blackbox.md): checking the promises from outside, on one machine and on eight. *Partly superseded.*
- [one-checker.md](one-checker.md): the third design's check from outside, what stand-ins did to its scenarios, and what it found.
- [promises-without-a-row.md](promises-without-a-row.md): STM, firms down, full disks and unread rot are now judged from outside; what still is not.
- [last-whole-checks.md](last-whole-checks.md): new seeds broke row 63, and two mends had gaps.
- [whole-check-at-58aba20a.md](whole-check-at-58aba20a.md): 173 scenarios broke no row, four had gone stale, and some promises have no row.
- [two-whole-checks.md](two-whole-checks.md): two runs of every scenario, what broke, and where the judge is lenient.
- [payments-from-outside.md](payments-from-outside.md): how the check judges payments, snapshots and watches, and what the lab cannot play.
- [deploying.md](deploying.md): trying the systemd units and the dashboard, and what is still untried. *Partly superseded.*
- [comparisons.md](comparisons.md): measuring against etcd, and against no accountability. *Partly superseded.*
- [rounds.md](rounds.md): busy processes work in rounds that begin by the wall clock.
- [a-call-in-parts.md](a-call-in-parts.md): where a call's time goes, the small savings, and why vouches stay one for each entry.
- [own-backlog.md](own-backlog.md): the batch interval follows a process's own wait for a processor.
- [the-peak-under-rules-5.md](the-peak-under-rules-5.md): the full peak in turns with 63a61d31, and what each later change gained there.
- [batch-interval.md](batch-interval.md): idle processors buy latency, and a crowded machine batches. *Partly superseded.*
- [one-thread.md](one-thread.md): a whole batch on one thread, following a surge, and the evidence for each tuning trick. *Partly superseded.*
- [beats.md](beats.md): reading all connections at once, and not as frames come. *Partly superseded.*
- [overload.md](overload.md): refusing early, fair shares, and keeping the audit level. *Partly superseded.*
- [small-asks.md](small-asks.md): the work that no firm's share covered, and how it is bounded now. *Partly superseded.*
- [what-an-auditor-trusts.md](what-an-auditor-trusts.md): what left the auditor's packages, and why the product is no shorter.
- [no-fix-arguments.md](no-fix-arguments.md): which arguments that no fix is possible stood a review, and which did not.
- [four-tests-that-were-eased.md](four-tests-that-were-eased.md): what was restored of K33, K39, K42 and K43, and why the rest cannot be.
- [documents-that-disagreed.md](documents-that-disagreed.md): how each of fifteen disagreements was settled.
- [exact-text-and-sums.md](exact-text-and-sums.md): malformed text is refused, and the verifier adds up the books.
- [asking-about-restores.md](asking-about-restores.md): a succession asks which restore took effect.

## Bugs

The manual lists [those that are open](../docs/known-issues.md).

**Lost data (L)**

- [bug-l2410-adopt-to-a-new-key-hides-tails.md](bug-l2410-adopt-to-a-new-key-hides-tails.md): after `adopt` gave disks to new keys, a succession lost writes.
- [bug-l2412-backup-while-catching-up.md](bug-l2412-backup-while-catching-up.md): the backup of a server that was behind lacked earlier writes, unreported.
- [bug-l2411-described-leader-is-trimmed.md](bug-l2411-described-leader-is-trimmed.md): `adopt` dropped writes from a leader's disk that was described, but left out.
- [bug-l2210-cut-log-taken-for-torn.md](bug-l2210-cut-log-taken-for-torn.md): a log that had lost many synced writes was taken for one torn batch.
- [bug-l2254-a-refused-discard.md](bug-l2254-a-refused-discard.md): a refused `discard` left a backup unusable.
- [bug-l61-a-receipt-without-records.md](bug-l61-a-receipt-without-records.md): a rogue that shows a receipt without its records is passed over, if the firms sign that.
- [bug-l1521-given-up-writes-return.md](bug-l1521-given-up-writes-return.md): restoring a backup from before a lossy `recover` brings given-up writes back.
- [bug-l1522-rests-of-old-copies.md](bug-l1522-rests-of-old-copies.md): what was left of old and unchecked copies.
- [bug-l48-a-resumed-machine.md](bug-l48-a-resumed-machine.md): a machine resumed from a snapshot, cut off with a rogue, gives stale reads.
- [bug-l2243-discard-takes-a-sound-copy.md](bug-l2243-discard-takes-a-sound-copy.md): after an unused `recover` and a succession, `discard` deleted sound copies.
- [bug-l2241-adopt-ignores-eras.md](bug-l2241-adopt-ignores-eras.md): `adopt` gave up a later era for a successor on a longer, abandoned branch.
- [bug-l2037-the-newest-backup-freezes.md](bug-l2037-the-newest-backup-freezes.md): the newest backup froze, and a second restore lost more than it had to.
- [bug-l197-an-abandoned-recover.md](bug-l197-an-abandoned-recover.md): anyone could publish a signed, abandoned `recover`, and empty a serving shard; also L643, L1244.
- [bug-l2025-one-stale-disk.md](bug-l2025-one-stale-disk.md): `charter succeed` called a shard whole that lost writes.
- [origins-of-a-successors-bases.md](origins-of-a-successors-bases.md): How `adopt` knows that a base has a disk's writes.
- [bug-h2245-a-base-on-an-evicted-server.md](bug-h2245-a-base-on-an-evicted-server.md): `succeed` took a base from a server that it evicted.
- [what-disks-keep.md](what-disks-keep.md): the simulator judges what disks keep and free, on narrow links.
- [sequences-of-disasters.md](sequences-of-disasters.md): Sequences of disasters, played from a seed.
- [bug-l2413-a-gateway-published-an-early-eviction.md](bug-l2413-a-gateway-published-an-early-eviction.md): a gateway published an eviction that `charter publish` refused.
- [bug-l2024-a-backup-and-its-lost-key.md](bug-l2024-a-backup-and-its-lost-key.md): a backup was useless without a key that the guide calls optional.
- [bug-l2021-adopt-dropped-the-tail.md](bug-l2021-adopt-dropped-the-tail.md): `adopt` set acknowledged writes aside where it promised to refuse.
- [bug-l2008-slow-clock-after-an-outage.md](bug-l2008-slow-clock-after-an-outage.md): memos were stamped by a slow clock, and lapsed when it was replaced.
- [bug-l2004-forgotten-overrules-committed.md](bug-l2004-forgotten-overrules-committed.md): a restored shard said that it had forgotten a payment, which aborted one half.
- [bug-l2020-a-successor-that-never-served.md](bug-l2020-a-successor-that-never-served.md): a second succession lost acknowledged writes, with every disk intact.
- [bug-l2023-signed-before-it-was-checked.md](bug-l2023-signed-before-it-was-checked.md): `propose` and `approve` signed a `recover` that emptied a serving shard.
- [bug-l2022-a-survivor-overruled.md](bug-l2022-a-survivor-overruled.md): the commands published a lossy `recover` over a running survivor.
- [bug-l600-rogue-outbids-the-third-member.md](bug-l600-rogue-outbids-the-third-member.md): a rogue's longer ledger shut out the third member's, after a restart.
- [bug-l10-receipts-and-the-clock.md](bug-l10-receipts-and-the-clock.md): kept receipts expire by the time for which their archive has been open, and never by the wall clock.
- [bug-l220-archive-after-a-power-cut.md](bug-l220-archive-after-a-power-cut.md): its folder and its manifest were not synced in order.
- [bug-l221-requests-that-were-misread.md](bug-l221-requests-that-were-misread.md): compressed, multipart and missing bodies, ignored conditions, and empty parameters.
- [bug-l210-empty-by-accident.md](bug-l210-empty-by-accident.md): no command takes an empty value, flag, setting or variable for a wish.
- [bug-l211-damaged-backup.md](bug-l211-damaged-backup.md): a copy lists its files, and is checked when it is first shown.
- [bug-l212-unsynced-folders.md](bug-l212-unsynced-folders.md): commands sync the folder of each file that they save.
- [bug-l560-evicted-survivor.md](bug-l560-evicted-survivor.md): an evicted server could not be the survivor of a `recover`, so its last copy was of no use.
- [bug-l561-own-entries-set-aside.md](bug-l561-own-entries-set-aside.md): a server asked others for entries that only it had, set aside.
- [bug-l562-advice-without-the-last-copy.md](bug-l562-advice-without-the-last-copy.md): `status` advised an empty base while the last copy was merely down.
- [bug-l641-base-behind-the-disks.md](bug-l641-base-behind-the-disks.md): a named base or a successor dropped the last second of writes, though surviving disks held them.
- [bug-l642-old-records-below-a-gap.md](bug-l642-old-records-below-a-gap.md): the last records of a shard were not offered as a base if their server had stood in since.
- [bug-l643-slips-in-a-recovery.md](bug-l643-slips-in-a-recovery.md): a mistyped or overtaken `recover` was published, and a disk that was newer than its manifest was adopted.
- [bug-l644-advice-before-all-were-asked.md](bug-l644-advice-before-all-were-asked.md): `status` advised a base that lost writes while servers were still gathering the ledger.
- [bug-l1002-l1004-advice-that-loses-writes.md](bug-l1002-l1004-advice-that-loses-writes.md): advice came before a returning or cut-off server had given what it had, and a stand-in dropped a receipt that joins two ledgers.
- [bug-l1003-a-stand-in-of-two-turns.md](bug-l1003-a-stand-in-of-two-turns.md): a server that had stood in twice was never asked for the end of its first turn.
- [bug-l563-last-records-outside-the-home.md](bug-l563-last-records-outside-the-home.md): the last records were at a former stand-in, and the newest writes at the next.
- [bug-l622-import-undoes-a-program.md](bug-l622-import-undoes-a-program.md): an import of changes overwrote what programs had written through the same client.
- [bug-l623-curl-with-an-unset-variable.md](bug-l623-curl-with-an-unset-variable.md): `curl -d "$UNSET"`, or a pipe that had failed, emptied a record.
- [bug-l564-scattered-ledger.md](bug-l564-scattered-ledger.md): parts of the ledger at former stand-ins and drained servers were never asked for.
- [bug-l625-create-beside-write.md](bug-l625-create-beside-write.md): signers were shown "only create" for a firm that could overwrite.
- [bug-l626-copy-without-its-manifest.md](bug-l626-copy-without-its-manifest.md): a server started on a backup that had lost `backup.json`, whatever else it had lost.
- [bug-l1240-a-longer-history.md](bug-l1240-a-longer-history.md): after a term was made longer, no fill ended, and old versions went with the servers that had them.
- [bug-l1243-a-stand-ins-backup.md](bug-l1243-a-stand-ins-backup.md): a successor dropped the writes in a stand-in's backup, and froze the only copy of its base.
- [bug-l1244-a-backdated-block.md](bug-l1244-a-backdated-block.md): one councillor could choose a block's time, and so use a `recover` that had long lapsed.
- [bug-l2040-history-lost-in-a-move.md](bug-l2040-history-lost-in-a-move.md): servers that were filling believed each other that versions had expired.
- [bug-l2041-a-late-commit-cuts-history.md](bug-l2041-a-late-commit-cuts-history.md): a fill stopped at an old revision that stood in front of newer ones.
- [bug-l2320-hours-late-under-earlier-rules.md](bug-l2320-hours-late-under-earlier-rules.md): what was left of L2041 before rules 4.
- [bug-k2-evictions-lose-versions.md](bug-k2-evictions-lose-versions.md): an eviction now waits until two other members have the old versions.
- [bug-l2240-the-last-full-member-evicted.md](bug-l2240-the-last-full-member-evicted.md): the check for K2 refuses that, at gateways too.
- [bug-l2391-evictions-signed-unchecked.md](bug-l2391-evictions-signed-unchecked.md): `propose` and `approve` signed an eviction that `publish` refuses.
- [bug-l2242-a-backup-in-a-used-directory.md](bug-l2242-a-backup-in-a-used-directory.md): files that a manifest did not list were ignored.
- [bug-l2244-a-stand-in-that-returns-late.md](bug-l2244-a-stand-in-that-returns-late.md): a ledger with no records was compared only with the newest base.

**Wrong answers (W)**

- [bug-w33-a-mistaken-recover.md](bug-w33-a-mistaken-recover.md): after a mistaken `recover`, a client cut off with the old members read stale values.
- [bug-w2400-h2401-watches-after-a-pause.md](bug-w2400-h2401-watches-after-a-pause.md): Python got another watch's events, and new watches were cancelled or silently dead.
- [bug-w185-a-version-repeats.md](bug-w185-a-version-repeats.md): after a restore, a comparison of `version` could hold for another value.
- [bug-w33-a-mistaken-recover.md](bug-w33-a-mistaken-recover.md): after a mistaken `recover`, a client cut off with the old members reads stale values.
- [bug-k5-a-mark-that-is-outgrown.md](bug-k5-a-mark-that-is-outgrown.md): a client asks for the base of the epoch that it missed.
- [bug-w2440-turned-down-for-the-other-branch.md](bug-w2440-turned-down-for-the-other-branch.md): a blind sum and large gets turned a transaction down in the branch that it did not take.
- [bug-w2441-false-short-after-the-switch.md](bug-w2441-false-short-after-the-switch.md): a vote now says whether its shortfall was guarded.
- [bug-h2446-a-shortfall-behind-a-stuck-transaction.md](bug-h2446-a-shortfall-behind-a-stuck-transaction.md): the check of a shortfall waited for the whole shard.
- [bug-h2442-a-slow-clock-stops-keyed-writes.md](bug-h2442-a-slow-clock-stops-keyed-writes.md): the guard of L2008 refused at a lag of two seconds.
- [bug-h2444-memos-that-never-expire.md](bug-h2444-memos-that-never-expire.md): a leap of the clock now ages memos by a minute.
- [bug-l2445-a-recover-that-is-dated-early.md](bug-l2445-a-recover-that-is-dated-early.md): whether a vote may be lost went by the drafter's clock.
- [bug-l2500-repeats-across-the-switch.md](bug-l2500-repeats-across-the-switch.md): a repeat missed the memo of a copy that went by other rules, rights or programs.
- [bug-l3000-a-restart-lets-a-shard-leap.md](bug-l3000-a-restart-lets-a-shard-leap.md): one restart handed a shard to three fast clocks.
- [bug-l3002-half-of-the-clocks-slow.md](bug-l3002-half-of-the-clocks-slow.md): before rules 4, two slow firms of four or five let repeats pay twice.
- [bug-a2763-a-proven-claimer-keeps-its-seat.md](bug-a2763-a-proven-claimer-keeps-its-seat.md): an older program cannot read the proof of a false claim. Ended with service beside one.
- [bug-h3180-a-first-transaction-is-late.md](bug-h3180-a-first-transaction-is-late.md): a new union served before it knew the time.
- [bug-w3181-a-restore-while-revisions-are-ahead.md](bug-w3181-a-restore-while-revisions-are-ahead.md): a `recover` lapses by clocks, and not by revisions.
- [bug-w3400-a-leader-holds-its-clock-back.md](bug-w3400-a-leader-holds-its-clock-back.md): a rogue leader put a payment before an earlier add
- [bug-h3562-status-hides-waiting-writes.md](bug-h3562-status-hides-waiting-writes.md): the status warns while writes wait for the time
- [bug-w3564-a-second-restart-forgets.md](bug-w3564-a-second-restart-forgets.md): the disk must keep the used time
- [bug-w2621-two-fast-clocks.md](bug-w2621-two-fast-clocks.md): two fast clocks put a shard's writes after later ones.
- [bug-h2800-forwarded-call-forgotten.md](bug-h2800-forwarded-call-forgotten.md): a follower forgot the call that its leader ignored.
- [what-a-restore-leaves-of-a-transaction.md](what-a-restore-leaves-of-a-transaction.md): why every participant keeps the idempotency record, and why no transaction is too old for `torn`.
- [bug-w3367-a-repeat-called-invalid.md](bug-w3367-a-repeat-called-invalid.md): after a restore, the repeat of a transaction that had applied heard "invalid".
- [bug-h3368-restarts-after-a-restore.md](bug-h3368-restarts-after-a-restore.md): restarts made revisions from after a restore "compacted".
- [bug-w3100-denied-read-of-the-past.md](bug-w3100-denied-read-of-the-past.md): a repeat whose read at a revision was denied heard "no effect".
- [bug-h3142-a-repeat-backdates.md](bug-h3142-a-repeat-backdates.md): after a repeat, a restarted gateway left new payments in doubt.
- [bug-h3101-quota-miscounts.md](bug-h3101-quota-miscounts.md): a quota counted records that were gone, or older than itself.
- [bug-w3124-the-other-door.md](bug-w3124-the-other-door.md): a transaction of one write was no repeat at the other door.
- [bug-w3221-found-by-deals.md](bug-w3221-found-by-deals.md): a repeat had an effect too many, and a lagging server called a step malformed.
- [bug-h3223-first-transaction.md](bug-h3223-first-transaction.md): a union's first transaction could be left in doubt.
- [bug-h3342-payments-deadlock-with-readers.md](bug-h3342-payments-deadlock-with-readers.md): payments never grew senior, and deadlocked with wide readers.
- [bug-h3343-freed-keys.md](bug-h3343-freed-keys.md): a payment that waited behind a stalled one stopped its tag.
- [bug-h3361-a-trial-blocks-a-move.md](bug-h3361-a-trial-blocks-a-move.md): a trial import left a move's keys stale.
- [bug-l3420-holding-a-series-back.md](bug-l3420-holding-a-series-back.md): older changes undid what an import of another prefix had found the same.
- [bug-w3421-another-records-memo.md](bug-w3421-another-records-memo.md): a repeat took another record's memo for an old gateway's.
- [bug-w3422-a-txn-put-a-reserved-key.md](bug-w3422-a-txn-put-a-reserved-key.md): an etcd Txn could put a key that listings hide.
- [bug-w3425-denied-in-another-form.md](bug-w3425-denied-in-another-form.md): without rights, a repeat in another form or through another client heard "no effect".
- [bug-h3423-what-chains-refuse.md](bug-h3423-what-chains-refuse.md): before rules 4, a chain of memos refused two kinds of good call.
- [bug-h3480-locks-that-outlast-a-wait.md](bug-h3480-locks-that-outlast-a-wait.md): a rogue's overlapping locks kept payments out if each outlasts an attempt.
- [bug-h3363-the-bound-on-blind-credits.md](bug-h3363-the-bound-on-blind-credits.md): before rules 4, honest credits met the bound that hid a balance.
- [bug-l3427-a-guard-from-before-the-restore.md](bug-l3427-a-guard-from-before-the-restore.md): a client that had not heard of a restore let a guard on a lost version hold.
- [bug-h3541-freed-keys-fill-a-shard.md](bug-h3541-freed-keys-fill-a-shard.md): freed keys used up a healthy shard's locks.
- [bug-l3540-a-takeover-undid-a-newer-import.md](bug-l3540-a-takeover-undid-a-newer-import.md): older changes took over what a newer trial had imported.
- [bug-l3543-an-era-with-no-entry.md](bug-l3543-an-era-with-no-entry.md): no version leapt if a restored era had no entry.
- [bug-h3542-versions-refused-in-a-whole-successor.md](bug-h3542-versions-refused-in-a-whole-successor.md): open: a successor that has lost nothing refuses to compare versions.
- [bug-h3545-more-rivals-than-reservations.md](bug-h3545-more-rivals-than-reservations.md): rivals that outnumbered their firm's reservations were refused.
- [bug-l3601-a-restore-drops-a-hold.md](bug-l3601-a-restore-drops-a-hold.md): a restore dropped the hold on an older series.
- [bug-w3582-quick-restarts-gain-time.md](bug-w3582-quick-restarts-gain-time.md): quick restarts took the union's time ahead.
- [bug-h3602-a-voided-restore-under-earlier-rules.md](bug-h3602-a-voided-restore-under-earlier-rules.md): open: a restore that was voided before rules 4 has guards on versions refused.
- [bug-l3546-old-snapshots-pass-for-whole.md](bug-l3546-old-snapshots-pass-for-whole.md): open: a guard on a lost version holds in a successor from old snapshots.
- [deals.md](deals.md): how the simulator and the check from outside judge every kind of transaction.
- [bug-l3362-an-old-gateways-chain.md](bug-l3362-an-old-gateways-chain.md): an old gateway's Txn with a read at a revision applied twice under rules 4.
- [bug-w2702-repeats-that-read-the-past.md](bug-w2702-repeats-that-read-the-past.md): repeats of an etcd Txn that reads at a revision were answered wrongly.
- [bug-c2622-large-gets-commit.md](bug-c2622-large-gets-commit.md): transactions that got too much were made, and took gigabytes.
- [bug-h2620-quota-unseats-leaders.md](bug-h2620-quota-unseats-leaders.md): a firm at twice its quota unseated leaders, and could not delete.
- [bug-w2520-fragments-interleave.md](bug-w2520-fragments-interleave.md): another watch's response came between fragments, and was dropped.
- [bug-h2522-an-import-stuck-on-its-own-memo.md](bug-h2522-an-import-stuck-on-its-own-memo.md): a delete that changed nothing left a memo in the way of the next put, and nginx refused the bookmark.
- [bug-w2209-one-memo.md](bug-w2209-one-memo.md): under rules 4, a transaction that compares values has one memo.
- [bug-w2248-fetch-stops-short.md](bug-w2248-fetch-stops-short.md): a server with more amendments counted as agreeing.
- [bug-w2206-refusals-use-up-the-key.md](bug-w2206-refusals-use-up-the-key.md): a step before the refusal left a memo.
- [bug-w2202-adds-out-of-real-order.md](bug-w2202-adds-out-of-real-order.md): beside slow clocks, adds were not strictly serializable.
- [bug-w2220-denied-for-the-other-branch.md](bug-w2220-denied-for-the-other-branch.md): a repeat was denied for a put in the branch that it did not take.
- [bug-w2205-two-conditions-one-repeat.md](bug-w2205-two-conditions-one-repeat.md): the hash of a request lacked the kind of its condition.
- [bug-w2011-rights-before-the-memo.md](bug-w2011-rights-before-the-memo.md): shards judged rights before they looked for a memo.
- [bug-w2005-false-short.md](bug-w2005-false-short.md): nothing kept a credit from overtaking an add that was judged short.
- [bug-w2026-a-drafters-slow-clock.md](bug-w2026-a-drafters-slow-clock.md): a drafter's slow clock hid a recovery from readers.
- [bug-w2065-councillor-that-was-away.md](bug-w2065-councillor-that-was-away.md): whoever hears of a later charter asks for it.
- [bug-w2392-quorum-of-retired-councillors.md](bug-w2392-quorum-of-retired-councillors.md): `CatchUp` asked no server once councillors had answered that were all retired.
- [bug-w2012-memo-on-the-wrong-key.md](bug-w2012-memo-on-the-wrong-key.md): every try names the lowest key, and repeats still find the memos of older gateways.
- [bug-w2007-refused-leaves-a-memo.md](bug-w2007-refused-leaves-a-memo.md): a try that only reads is in doubt too, if it has an idempotency key.
- [bug-k6-get-amid-adds.md](bug-k6-get-amid-adds.md): a key that is never free was read under a lock.
- [bug-l1520-restarts-push-out-a-seal.md](bug-l1520-restarts-push-out-a-seal.md): after 64 restarts, the councillors could not show a disk to be old.
- [bug-l1521-a-backup-from-before-a-recover.md](bug-l1521-a-backup-from-before-a-recover.md): the last copy of a shard was shown as frozen, and offered as no base.
- [bug-l1522-disks-of-an-abandoned-successor.md](bug-l1522-disks-of-an-abandoned-successor.md): a successor that was founded again could not take the disks that the first had adopted.
- [bug-l1524-l1525-two-gaps-in-the-checks-of-a-recover.md](bug-l1524-l1525-two-gaps-in-the-checks-of-a-recover.md): an abandoned tail hid a stand-in's writes, and a shard that only paused could be emptied.
- [bug-l1526-l1528-what-disks-held-and-did-not-show.md](bug-l1526-l1528-what-disks-held-and-did-not-show.md): a successor missed entries that were set aside and earlier tails, and an epoch's first entry hid a tail.
- [bug-l1529-a-tail-that-expires.md](bug-l1529-a-tail-that-expires.md): after an hour a former member could no longer show its last writes.
- [bug-l1720-w1721-a-tail-of-the-wrong-epoch.md](bug-l1720-w1721-a-tail-of-the-wrong-epoch.md): a successor began on an abandoned tail, or called an early one whole.
- [bug-l1800-a-given-up-fill-expires-live-values.md](bug-l1800-a-given-up-fill-expires-live-values.md): after a `recover`, a copy that had been filling deleted values that were live again.
- [bug-w1220-replayed-step-settles-a-key.md](bug-w1220-replayed-step-settles-a-key.md): a step that was sent again made a get stale. It takes rules 3.
- [bug-w1222-repeat-denied-for-its-own-key.md](bug-w1222-repeat-denied-for-its-own-key.md): the repeat of a payment was denied for the record that it had created.
- [bug-w903-salt-of-a-delete.md](bug-w903-salt-of-a-delete.md): a fill stored a salt that nothing had checked.
- [bug-w900-silence-ends-a-history.md](bug-w900-silence-ends-a-history.md): two slow members and a stand-in made versions look expired.
- [bug-w11-node-repeats-a-write.md](bug-w11-node-repeats-a-write.md): one function picks the gRPC code for every call that may have had its effect.
- [bug-w163-piped-files-called-invalid.md](bug-w163-piped-files-called-invalid.md): the verifier read a pipe twice.
- [bug-w165-guide-lets-node-deposit-twice.md](bug-w165-guide-lets-node-deposit-twice.md): a condition does not make a library's retries safe.
- [bug-w167-redirect-to-another-key.md](bug-w167-redirect-to-another-key.md): a path with a doubled slash was redirected to another key.
- [bug-w230-rule-that-protects-nothing.md](bug-w230-rule-that-protects-nothing.md): the prefix `f1/*` left `f1/trade` open, and a rules file of `null` opened everything.
- [bug-w200-settings-misread.md](bug-w200-settings-misread.md): quotes and comments became part of a path, and 0512 was octal.
- [bug-w201-genuine-receipt-called-invalid.md](bug-w201-genuine-receipt-called-invalid.md): a receipt is found in whatever text holds it, or gets no verdict.
- [bug-w620-old-outcome-at-a-new-revision.md](bug-w620-old-outcome-at-a-new-revision.md): a resent write that changed nothing was answered, and signed for, as of the wrong moment.
- [bug-w624-receipt-of-a-repeat.md](bug-w624-receipt-of-a-repeat.md): the verifier said that the true value did not match, and a gateway kept two receipts for one write.
- [bug-w2042-histories-cut-while-seats-move.md](bug-w2042-histories-cut-while-seats-move.md): three members that were filling were taken to show expiry.
- [bug-w2043-refills-end-the-window.md](bug-w2043-refills-end-the-window.md): a guard against late commits gave up the whole history window.
- [bug-w2250-a-switch-shuts-out-versions.md](bug-w2250-a-switch-shuts-out-versions.md): a drained server with no seat was not asked for its rules.
- [bug-w2201-a-history-and-a-revocation.md](bug-w2201-a-history-and-a-revocation.md): a denied ask looked like expiry.
- [bug-w2208-w2225-compacted-by-a-fast-clock.md](bug-w2208-w2225-compacted-by-a-fast-clock.md): a client judged the history window by its own clock.
- [bug-w2035-h2036-versions-that-nobody-has.md](bug-w2035-h2036-versions-that-nobody-has.md): a recovered shard filled for ever, and one missing version stopped `torn`.
- [bug-w2249-unsure-counted-as-torn.md](bug-w2249-unsure-counted-as-torn.md): `torn` counted whole transactions as torn.

**Accountability and security (A)**

- [bug-a2078-fork-in-a-partition.md](bug-a2078-fork-in-a-partition.md): the lab's rogue lost one side of its fork in a partition, so nobody had seen a fork.
- [bug-a2431-audit-drops-its-challenge.md](bug-a2431-audit-drops-its-challenge.md): an audit that has a challenge asks for no history.
- [bug-a2542-lie-before-a-refill.md](bug-a2542-lie-before-a-refill.md): a kept lie went unproven once both witnesses had refilled.
- [bug-w2543-older-verifier-says-invalid.md](bug-w2543-older-verifier-says-invalid.md): the older verifier called the receipts of rules 4 invalid.
- [bug-h2544-audit-of-a-drained-leader.md](bug-h2544-audit-of-a-drained-leader.md): a receipt could not be audited once its leader was drained.
- [bug-a2430-audit-after-a-recovery.md](bug-a2430-audit-after-a-recovery.md): a later era's history refutes no receipt.
- [bug-a2350-damaged-record-of-votes.md](bug-a2350-damaged-record-of-votes.md): damage was taken for a torn tail.
- [bug-a2027-a-successor-pardons-a-rogue.md](bug-a2027-a-successor-pardons-a-rogue.md): a successor union trusted a proven rogue again.
- [bug-a2350-damaged-record-of-votes.md](bug-a2350-damaged-record-of-votes.md): open: damage is taken for a torn tail.
- [bug-a2066-councillor-without-its-log.md](bug-a2066-councillor-without-its-log.md): a councillor refuses to start without the record of its votes.
- [bug-a2028-rival-successions.md](bug-a2028-rival-successions.md): `charter sign` signed rival successions with no word.
- [bug-a2221-balance-read-by-overflow.md](bug-a2221-balance-read-by-overflow.md): adds that piled up to overflow showed a hidden balance.
- [bug-a1227-answer-that-is-a-retreat.md](bug-a1227-answer-that-is-a-retreat.md): one firm could make an honest follower answer a whole window behind itself.
- [bug-a1225-claim-on-a-false-root.md](bug-a1225-claim-on-a-false-root.md): a server that had filled from a false state root could be convicted by its claim.
- [bug-a1223-end-of-a-claim-names-a-hidden-key.md](bug-a1223-end-of-a-claim-names-a-hidden-key.md): any client could read the names of all keys that changed.
- [bug-a605-admission-of-a-rightful-deletion.md](bug-a605-admission-of-a-rightful-deletion.md): a server that sat again admitted the loss of what it had rightly deleted.
- [bug-a601-honest-leader-shunned.md](bug-a601-honest-leader-shunned.md): a rogue could make a follower shun its honest leader.
- [bug-a560-fork-forgotten-at-a-restart.md](bug-a560-fork-forgotten-at-a-restart.md): a follower that restarted showed nobody its side of a fork.
- [bug-a442-stray-hides-the-other-side.md](bug-a442-stray-hides-the-other-side.md): a swapped vouch displaced the one that would have proven a fork.
- [bug-a400-invented-long-ledger.md](bug-a400-invented-long-ledger.md): a vouch far behind a server's highest is now a proof.
- [bug-a402-truncated-to-an-unnamed-root.md](bug-a402-truncated-to-an-unnamed-root.md): the oldest root must be one that a receipt names.
- [bug-a1740-halving-among-invented-versions.md](bug-a1740-halving-among-invented-versions.md): a version from a false fill could make a witness pass a false answer, or stop its copy.
- [bug-a1540-a1541-checkpoints-that-colluders-choose.md](bug-a1540-a1541-checkpoints-that-colluders-choose.md): by the checkpoint in a receipt, two members could have their honest stand-in convicted.
- [bug-a1542-states-that-no-ledger-gives.md](bug-a1542-states-that-no-ledger-gives.md): six more false state roots had the honest server that filled from them convicted.
- [bug-l2081-interrupted-put-writes-half.md](bug-l2081-interrupted-put-writes-half.md): Ctrl-C ended a pipe, and `put` took the half for the whole.
- [bug-l2340-put-stores-a-dash.md](bug-l2340-put-stores-a-dash.md): `put KEY - < file` stored a dash.
- [bug-l2082-late-import-batch.md](bug-l2082-late-import-batch.md): a stalled import woke, and set records back.
- [bug-l3120-two-series.md](bug-l3120-two-series.md): two series of imports with nested prefixes undid each other.
- [bug-l3121-another-file-finishes.md](bug-l3121-another-file-finishes.md): another file finished an interrupted import.
- [bug-l2083-import-series-stuck.md](bug-l2083-import-series-stuck.md): a repeated full import reopened old changes, and one conflict ended a series.
- [bug-w2089-listing-cut-by-an-amendment.md](bug-w2089-listing-cut-by-an-amendment.md): a listing lacked keys after an amendment, with status 0.
- [bug-l2084-nginx-empties-a-record.md](bug-l2084-nginx-empties-a-record.md): nginx gave an empty stream a length, which got it past the guard.
- [bug-a2341-nginx-serves-any-host.md](bug-a2341-nginx-serves-any-host.md): nginx hid the name by which a gateway knows a rebound web page.
- [bug-h2103-nginx-rolling-restart.md](bug-h2103-nginx-rolling-restart.md): nginx shunned gateways that served, and refused long transactions.
- [bug-a2080-cross-site-load.md](bug-a2080-cross-site-load.md): `/v1/load` lacked the guard against other sites.
- [bug-w2085-null-if-drops-the-guard.md](bug-w2085-null-if-drops-the-guard.md): a null list was taken as an empty one.
- [bug-l2086-full-receipts-disk-hangs.md](bug-l2086-full-receipts-disk-hangs.md): a gateway with a full disk neither exited nor answered.
- [bug-l3122-damaged-receipts.md](bug-l3122-damaged-receipts.md): a gateway started in silence on damaged files of receipts.
- [bug-l2087-receipts-lost-to-one-bit.md](bug-l2087-receipts-lost-to-one-bit.md): Pebble took damage for a crash, and dropped receipts.
- [bug-l2010-paused-gateway-pays-again.md](bug-l2010-paused-gateway-pays-again.md): requests waited in a paused gateway's kernel until their idempotency keys had lapsed.
- [bug-w2088-unavailable-but-applied.md](bug-w2088-unavailable-but-applied.md): gRPC gives a broken connection the code of a refusal.
- [bug-l2342-expect-with-no-if.md](bug-l2342-expect-with-no-if.md): the Go client ignored a revision that was meant as a condition.
- [bug-w2090-watch-after-a-put-skips.md](bug-w2090-watch-after-a-put-skips.md): a watch from a put's revision skipped later writes.
- [bug-w2091-receipt-trailer-too-big.md](bug-w2091-receipt-trailer-too-big.md): a long receipt made Python fail a Txn that had applied.
- [bug-c2092-txn-of-old-reads-takes-gigabytes.md](bug-c2092-txn-of-old-reads-takes-gigabytes.md): a Txn's reads at a revision were not counted.
- [bug-h2093-future-watchers-block-resumes.md](bug-h2093-future-watchers-block-resumes.md): four watches of the future hung others'.
- [bug-h2094-rising-watches-starve-all.md](bug-h2094-rising-watches-starve-all.md): new watches on rising keys silenced others'.
- [bug-h2097-old-reads-end-all-watches.md](bug-h2097-old-reads-end-all-watches.md): one caller's reads at a revision ended others' watches.
- [bug-h2098-frozen-watchers-keep-the-memory.md](bug-h2098-frozen-watchers-keep-the-memory.md): frozen callers with a watch kept a gateway's memory.
- [bug-h2099-cut-off-gateway-keeps-watches.md](bug-h2099-cut-off-gateway-keeps-watches.md): a gateway that was cut off kept its watches.
- [bug-h2860-health-checks-pass-while-cut-off.md](bug-h2860-health-checks-pass-while-cut-off.md): two health checks passed at a gateway that could serve nothing.
- [bug-h2720-read-txns-crowd-out-readers.md](bug-h2720-read-txns-crowd-out-readers.md): Txns of only gets took every place for readings.
- [bug-h2724-an-older-link-of-another-key.md](bug-h2724-an-older-link-of-another-key.md): a link beyond its key's newest entry is denied at once.
- [bug-h2901-a-repeated-empty-import.md](bug-h2901-a-repeated-empty-import.md): a bookmark forgot the exports that tied with it.
- [bug-h2982-callers-take-a-gateways-files.md](bug-h2982-callers-take-a-gateways-files.md): half of a low limit was too little for the gateway itself.
- [bug-h2981-readable-range-denied.md](bug-h2981-readable-range-denied.md): the client and the members went by different access rules.
- [bug-w2980-a-revoked-clients-repeat.md](bug-w2980-a-revoked-clients-repeat.md): a repeat was denied, though its first copy had applied.
- [bug-h2100-fragment-ignored.md](bug-h2100-fragment-ignored.md): one large revision stopped a watch for good.
- [bug-h2096-one-watch-silences-the-rest.md](bug-h2096-one-watch-silences-the-rest.md): one watch's failure silenced its client's others.
- [bug-h2095-tagged-watch-65.md](bug-h2095-tagged-watch-65.md): from the 65th on, a tag's watch stops with any shard.
- [bug-h2102-node-gets-slow-payments.md](bug-h2102-node-gets-slow-payments.md): gets from Node slow the payments on busy accounts.
- [bug-h2104-untaken-branch-fails-a-txn.md](bug-h2104-untaken-branch-fails-a-txn.md): a Txn fails for the branch that it does not take.
- [bug-h2105-leaked-connections-close-anothers.md](bug-h2105-leaked-connections-close-anothers.md): without TLS, leaked connections close one that is in use.
- [bug-k4-stm-beside-a-slow-clock.md](bug-k4-stm-beside-a-slow-clock.md): with one slow clock, STM and watches missed acknowledged writes.
- [bug-k26-deleted-keys-stop-listings.md](bug-k26-deleted-keys-stop-listings.md): deleted keys make a prefix unlistable.
- [bug-w2222-python-watch-gets-anothers-events.md](bug-w2222-python-watch-gets-anothers-events.md): a Python watch was given another's events.
- [bug-c2223-one-txn-takes-five-gigabytes.md](bug-c2223-one-txn-takes-five-gigabytes.md): one small transaction took a gateway to 5 GB.
- [bug-a2224-nginx-drops-guards.md](bug-a2224-nginx-drops-guards.md): nginx hid an empty idempotency key, and refuses some keys.
- [bug-c2204-strangers-use-up-files.md](bug-c2204-strangers-use-up-files.md): idle strangers crashed a councillor that had 1,024 files.
- [bug-w2029-missing-on-a-busy-key.md](bug-w2029-missing-on-a-busy-key.md): `missing` listed sound writes of a busy key.
- [bug-w2253-import-series-after-a-recover.md](bug-w2253-import-series-after-a-recover.md): a series of imports went on over changes that a restore had undone.
- [bug-h2227-strangers-close-certified-connections.md](bug-h2227-strangers-close-certified-connections.md): a burst of strangers closed a certified caller's connections.
- [bug-h2226-small-leads-of-clients.md](bug-h2226-small-leads-of-clients.md): four small breaches at a gateway.
- [bug-w1543-account-that-no-listing-shows.md](bug-w1543-account-that-no-listing-shows.md): a key with the bytes that imports reserve could be put, and no listing or watch showed it.
- [bug-a1700-a1702-any-state.md](bug-a1700-a1702-any-state.md): a property test over false states, and three more ways in which one convicted the server that filled from it.
- [bug-c1703-c1704-false-state-stops-the-server.md](bug-c1703-c1704-false-state-stops-the-server.md): a malformed state root in one shard stopped the whole server that filled from it.
- [bug-w1705-w1706-open-range-and-reserved-key.md](bug-w1705-w1706-open-range-and-reserved-key.md): a Go range with no end was empty, and a reserved key could still be put over HTTP.
- [bug-a1241-a1242-false-admissions-of-loss.md](bug-a1241-a1242-false-admissions-of-loss.md): a longer `retention`, a wrong clock, or entries that were set aside made a sound server admit a loss.

**Crashes (C)**

- [bug-c2251-charter-outgrows-its-limit.md](bug-c2251-charter-outgrows-its-limit.md): only readers knew the limit.
- [bug-c2390-seatless-copy-fills-the-disk.md](bug-c2390-seatless-copy-fills-the-disk.md): a home server with no seat followed its shards until its disk was full.
- [bug-c2060-twin-blocks.md](bug-c2060-twin-blocks.md): the library is given only blocks that are valid and canonical.
- [bug-c2006-late-repeat.md](bug-c2006-late-repeat.md): expired values made a repeat a refusal, for which the gateway had no counter.
- [bug-c1226-verdict-that-cannot-be.md](bug-c1226-verdict-that-cannot-be.md): "else" for a transaction with no comparison made a gateway panic.
- [bug-c901-kill-while-a-term-begins.md](bug-c901-kill-while-a-term-begins.md): a half-made database kept a councillor from starting.
- [bug-c607-recover-in-force-later.md](bug-c607-recover-in-force-later.md): a server panicked when a `recover` came into force by the clock.
- [bug-c7-one-connection-fills-memory.md](bug-c7-one-connection-fills-memory.md): a gRPC call counts towards its connection's bound for as long as it keeps a request or a value.
- [bug-c8-no-restart-after-a-panic.md](bug-c8-no-restart-after-a-panic.md): a panic exits with the status of wrong usage.
- [bug-c12-lists-in-a-charter.md](bug-c12-lists-in-a-charter.md): whatever stands in a list is counted, and not only objects.
- [bug-c13-no-restart-after-a-signal.md](bug-c13-no-restart-after-a-signal.md): systemd takes SIGPIPE and SIGHUP for a clean end.
- [bug-c33-one-firms-largest-frames.md](bug-c33-one-firms-largest-frames.md): a frame left its account while it was still in memory, and the lowest limit could not be kept. *Partly superseded.*
- [bug-c2044-a-backlog-in-one-batch.md](bug-c2044-a-backlog-in-one-batch.md): all that came during a fill was stored in one batch.
- [bug-c2045-a-server-with-no-seat-frees-nothing.md](bug-c2045-a-server-with-no-seat-frees-nothing.md): only members truncated their ledgers.
- [bug-c2067-a-councillor-after-a-power-cut.md](bug-c2067-a-councillor-after-a-power-cut.md): LevelDB named a table in its manifest before it synced the folder.

**Hangs and other broken promises (H)**

- [bug-h2590-a-link-of-another-key.md](bug-h2590-a-link-of-another-key.md): a link that is newer than its key is denied at once.
- [bug-h3125-a-revoked-gateway-is-healthy.md](bug-h3125-a-revoked-gateway-is-healthy.md): health checks look at the gateway's own standing.
- [bug-h1287-two-slow-firms.md](bug-h1287-two-slow-firms.md): two slow servers no longer excuse each other.
- [bug-h2900-two-members-that-keep-pausing.md](bug-h2900-two-members-that-keep-pausing.md): a follower that keeps pausing heeds the other's complaint.
- [bug-h2881-doubts-refuse-calls-at-the-peak.md](bug-h2881-doubts-refuse-calls-at-the-peak.md): a client waits for a member that is answering its doubts.
- [bug-h2880-a-stopped-labs-port-is-taken.md](bug-h2880-a-stopped-labs-port-is-taken.md): labs take ports in turn.
- [bug-h2252-an-unused-recover.md](bug-h2252-an-unused-recover.md): a published, unused `recover` stopped a shard whose members were back on their own disks.
- [bug-h1283-rests-of-late-advice.md](bug-h1283-rests-of-late-advice.md): only sixteen reserves were tried, and former members caught up late (H461).
- [bug-h1201-an-empty-base-that-never-begins.md](bug-h1201-an-empty-base-that-never-begins.md): the commands took an empty base whose first server held a ledger.
- [bug-h462-stale-copies-still-freeze.md](bug-h462-stale-copies-still-freeze.md): a merely stale copy froze if it had missed two recoveries.
- [bug-h2247-no-second-recover.md](bug-h2247-no-second-recover.md): if a server that a restore named failed, no second `recover` was advised or taken for an hour.
- [bug-h2246-adopt-amid-a-rotation.md](bug-h2246-adopt-amid-a-rotation.md): in a succession, `adopt` gave a draining server's disk to its new key.
- [bug-l2740-a-lone-member-overrun.md](bug-l2740-a-lone-member-overrun.md): a `recover` emptied shards whose surviving member was back.
- [bug-l2822-a-stand-in-under-a-new-key.md](bug-l2822-a-stand-in-under-a-new-key.md): a restore lost the last writes on a stand-in's disk whose key was lost.
- [bug-l2823-the-first-servers-own-disk.md](bug-l2823-the-first-servers-own-disk.md): a late disk dropped the last trace of lost writes, if its server had begun the era.
- [bug-l2824-a-replaced-members-tail.md](bug-l2824-a-replaced-members-tail.md): a replaced member dropped the writes that a restore had given up, with no word.
- [bug-h2701-status-knew-no-leases.md](bug-h2701-status-knew-no-leases.md): `status` gave no warning before a lease ran out, and a false cause afterwards.
- [bug-h2762-the-councillor-that-stays-is-down.md](bug-h2762-the-councillor-that-stays-is-down.md): rotating all councillors in place, but for one that was down, left no council.
- [bug-l2825-an-adopted-tail.md](bug-l2825-an-adopted-tail.md): `adopt` took a disk whose tail an earlier `recover` had given up.
- [bug-l2826-a-shorter-branch.md](bug-l2826-a-shorter-branch.md): given-up writes returned from a shorter branch, and nobody was told.
- [bug-l2830-rival-branches-by-length.md](bug-l2830-rival-branches-by-length.md): `adopt` compared rival branches by their length.
- [bug-l2831-a-stand-in-fills-over-lost-writes.md](bug-l2831-a-stand-in-fills-over-lost-writes.md): a late stand-in filled over the last ledger of lost writes.
- [bug-l2960-a-stand-in-overrun.md](bug-l2960-a-stand-in-overrun.md): a `recover` emptied shards beside a surviving stand-in.
- [bug-l3020-a-shorter-branch-overrun.md](bug-l3020-a-shorter-branch-overrun.md): a restore from a longer, older branch overran a surviving member, whose copy was then replaced.
- [bug-l3140-a-predecessors-backups-left-out.md](bug-l3140-a-predecessors-backups-left-out.md): a second succession refused the backups from before the first.
- [bug-l3143-versions-below-a-hole.md](bug-l3143-versions-below-a-hole.md): after a restore, refills dropped the histories that an older backup had brought.
- [bug-l3144-a-retired-servers-backup.md](bug-l3144-a-retired-servers-backup.md): a retired server's backup was useless without its key.
- [bug-h3523-a-voided-restore-refuses-guards.md](bug-h3523-a-voided-restore-refuses-guards.md): a restore that was voided still had guards on versions refused.
- [bug-l3522-a-key-that-is-created-again.md](bug-l3522-a-key-that-is-created-again.md): a guard held on a lost version, if the backup had the key's creation as prepared.
- [bug-l3521-a-rewind-to-an-unserved-era.md](bug-l3521-a-rewind-to-an-unserved-era.md): a successor went back to the base of a restore that had never served.
- [bug-l3520-a-frozen-survivors-tail.md](bug-l3520-a-frozen-survivors-tail.md): a successor dropped the tail of a disk that an unserved era had frozen.
- [bug-h3446-no-consent-for-a-seat-that-is-held.md](bug-h3446-no-consent-for-a-seat-that-is-held.md): beside a member that was low on disk, one crash stopped its shards.
- [bug-l3444-a-disk-with-a-later-amendment.md](bug-l3444-a-disk-with-a-later-amendment.md): `adopt` said to leave out the newest disk, if it knew one more amendment.
- [bug-h3471-small-leads-of-restores.md](bug-h3471-small-leads-of-restores.md): small leads of restores and earlier rules.
- [bug-w3470-a-shortfall-by-a-cut-history.md](bug-w3470-a-shortfall-by-a-cut-history.md): a false "short" could be confirmed by a history that a restore had cut.
- [bug-l3441-a-retired-servers-own-disk.md](bug-l3441-a-retired-servers-own-disk.md): a retired server's own disk was useless without its key.
- [bug-h3145-a-disk-that-kept-hiding.md](bug-h3145-a-disk-that-kept-hiding.md): a disk kept turning "not shown", so no `recover` was advised.
- [bug-l3320-an-evicted-servers-backup.md](bug-l3320-an-evicted-servers-backup.md): an empty shard was advised beside an evicted server's backup.
- [bug-l3321-a-tail-set-aside.md](bug-l3321-a-tail-set-aside.md): a surviving stand-in cost a replaced member its last writes.
- [bug-l3322-succeed-refused-an-evicted-backup.md](bug-l3322-succeed-refused-an-evicted-backup.md): `charter succeed` refused an evicted server's backup.
- [bug-w3160-a-false-warning-of-revival.md](bug-w3160-a-false-warning-of-revival.md): `charter disks` said that writes may return, though none had been given up.
- [bug-l3161-a-late-recover-hid-a-restore.md](bug-l3161-a-late-recover-hid-a-restore.md): an unused `recover` let a late disk drop the last trace of a write.
- [bug-l3323-a-proposal-that-cannot-be-recalled.md](bug-l3323-a-proposal-that-cannot-be-recalled.md): an era began beside a better disk, if the council had its proposal already.
- [bug-l3021-an-earlier-eras-backup-overrun.md](bug-l3021-an-earlier-eras-backup-overrun.md): a backup from before another `recover` held no restore up.
- [bug-l3022-a-drained-servers-disk-overrun.md](bug-l3022-a-drained-servers-disk-overrun.md): a drained server's disk held no restore up.
- [bug-l2961-a-restart-forgets-a-survivor.md](bug-l2961-a-restart-forgets-a-survivor.md): after a restart, a `recover` no longer waited for its survivor.
- [bug-h2962-an-unused-recover.md](bug-h2962-an-unused-recover.md): `adopt` refused sound disks because of a `recover` that was never used.
- [bug-l2963-members-that-are-back-unheard.md](bug-l2963-members-that-are-back-unheard.md): the second signing of a `recover` passed over members that were back.
- [bug-w2743-a-lost-keys-version.md](bug-w2743-a-lost-keys-version.md): a key that a restore has lost whole counts its versions from 1 again.
- [bug-h2920-a-councillor-that-does-not-vote.md](bug-h2920-a-councillor-that-does-not-vote.md): a change of councillors counted on one that answered, but was cut off from the others.
- [bug-h2640-advice-that-loops.md](bug-h2640-advice-that-loops.md): the advised `recover` came to nothing beside frozen copies, again and again.
- [bug-h2820-two-stale-backups.md](bug-h2820-two-stale-backups.md): two stale backups cost a second amendment.
- [bug-h2821-a-copy-within-the-new-era.md](bug-h2821-a-copy-within-the-new-era.md): a copy that had run into the new era was frozen as stale.
- [bug-h2034-advice-too-large.md](bug-h2034-advice-too-large.md): with 2,000 shards the advised `recover` was too large for one amendment.
- [bug-h2033-advised-eviction-refused.md](bug-h2033-advised-eviction-refused.md): the council refused the evictions that `charter disks` advised.
- [bug-h2032-a-successors-shard-stops.md](bug-h2032-a-successors-shard-stops.md): a successor's shard whose base was lost stopped with no advice.
- [bug-h2031-a-retired-server.md](bug-h2031-a-retired-server.md): a retired server withheld the advice to restore, and was not named.
- [bug-h2121-receipt-without-its-keys.md](bug-h2121-receipt-without-its-keys.md): an attempt that left no trace is made again.
- [bug-h2120-older-programs-start.md](bug-h2120-older-programs-start.md): clients and councillors check the rules when they start.
- [bug-h2014-locked-put-blocks-shard.md](bug-h2014-locked-put-blocks-shard.md): other writes go on in a further series of numbers.
- [bug-h2300-doubt-for-ever.md](bug-h2300-doubt-for-ever.md): a shard in doubt never believed one whose `recover` was not used.
- [bug-k21-a-leap-at-the-peak.md](bug-k21-a-leap-at-the-peak.md): open; at the peak, calls once timed out for seven seconds.
- [bug-k19-starved-unions-keep-changing.md](bug-k19-starved-unions-keep-changing.md): mostly mended; asks for a status piled up at starved servers, and calls waited behind them.
- [bug-h2110-returning-server-rereads-receipts.md](bug-h2110-returning-server-rereads-receipts.md): partly mended; a restarted server did not get its seats back through long queues.
- [bug-h1265-late-answers-taken-for-a-queue.md](bug-h1265-late-answers-taken-for-a-queue.md): a route that became slow closed the windows. *Partly superseded.*
- [bug-h1560-refusals-fill-a-gateway.md](bug-h1560-refusals-fill-a-gateway.md): a gateway on one processor spent it on refusals.
- [bug-h1561-refusals-after-a-freeze.md](bug-h1561-refusals-after-a-freeze.md): a slow spell on nearly full machines was taken for an overload.
- [bug-h3240-a-pile-taken-for-a-flood.md](bug-h3240-a-pile-taken-for-a-flood.md): what a paused client read afterwards counted as new demand.
- [bug-h3242-late-refusals.md](bug-h3242-late-refusals.md): open; as an overload begins, some refusals take seconds.
- [bug-h3241-a-stall-taken-for-an-old-charter.md](bug-h3241-a-stall-taken-for-an-old-charter.md): followers complained of honest leaders after a stall.
- [bug-h2111-one-impatient-call.md](bug-h2111-one-impatient-call.md): one impatient call has hundreds of patient ones refused.
- [bug-h3220-overlapping-locks.md](bug-h3220-overlapping-locks.md): a reader could keep a shared lock for ever.
- [bug-k23-one-firm-slows-others.md](bug-k23-one-firm-slows-others.md): open; one firm can slow others, with no proof.
- [bug-k22-clocks-apart-refuse-transactions.md](bug-k22-clocks-apart-refuse-transactions.md): clocks that were apart had transactions refused.
- [bug-h3340-after-tags-and-reservations.md](bug-h3340-after-tags-and-reservations.md): four stalls that the fixes of H2015 and H1502 caused or left.
- [bug-h2015-tag-stalls-on-other-shard.md](bug-h2015-tag-stalls-on-other-shard.md): reading within a tag stopped when another shard did. Fixed under rules 4.
- [bug-h2016-a-clock-in-the-future.md](bug-h2016-a-clock-in-the-future.md): a shard's clock in the future stopped transactions.
- [bug-h2207-rights-of-one-branch.md](bug-h2207-rights-of-one-branch.md): the first try carries a forbidden action, to be denied.
- [bug-h2030-a-drafters-fast-clock.md](bug-h2030-a-drafters-fast-clock.md): a drafter's fast clock stopped payments and listings.
- [bug-h2063-councillor-stops-voting.md](bug-h2063-councillor-stops-voting.md): a failure of the library's disk ends the process.
- [bug-c3104-clients-use-up-the-files.md](bug-c3104-clients-use-up-the-files.md): one firm's clients could use up a councillor's files, and make it panic.
- [bug-w3123-escaped-receipt.md](bug-w3123-escaped-receipt.md): a genuine receipt in JSON with escaped signs was called invalid.
- [bug-h3102-denied-puts-fill-the-ledger.md](bug-h3102-denied-puts-fill-the-ledger.md): denied puts were stored whole for `retention`, whatever the quota.
- [bug-h3364-retries-use-up-the-intake.md](bug-h3364-retries-use-up-the-intake.md): a firm within its quota was shed for its own retries.
- [bug-h3303-a-leap-forgets-sessions.md](bug-h3303-a-leap-forgets-sessions.md): a leap of the clock had a live session forgotten.
- [bug-h3141-switch-with-a-new-council.md](bug-h3141-switch-with-a-new-council.md): a switch of rules that also replaced every older councillor left no council.
- [bug-h2062-payments-need-the-new-council.md](bug-h2062-payments-need-the-new-council.md): old certificates were retired before new ones existed. Partly fixed.
- [bug-h2061-retired-certificates.md](bug-h2061-retired-certificates.md): a client takes the new certificate of an epoch that it knows.
- [bug-h2017-closing-leaves-a-caller.md](bug-h2017-closing-leaves-a-caller.md): a paused step had no call to end.
- [bug-h2013-blind-delete.md](bug-h2013-blind-delete.md): a repeat needs no right to read in order to tell its branch.
- [bug-h1320-a-watcher-that-never-catches-up.md](bug-h1320-a-watcher-that-never-catches-up.md): watchers that had fallen behind asked again faster than servers could answer.
- [bug-h1340-all-reports-at-once.md](bug-h1340-all-reports-at-once.md): steady payments failed for seconds whenever the shards came to forget them.
- [bug-h1341-overload-among-many-accounts.md](bug-h1341-overload-among-many-accounts.md): nothing held an excess of payments back, and nearly none were made.
- [bug-h2003-locks-outlast-a-move.md](bug-h2003-locks-outlast-a-move.md): inquiries went only to servers that had no seat yet.
- [bug-h2002-locks-never-end.md](bug-h2002-locks-never-end.md): decided adds took all the inquiries, and waited for one that got none.
- [bug-h2001-one-transaction-stops-the-union.md](bug-h2001-one-transaction-stops-the-union.md): ending one wide transaction took the square of its shards, every second.
- [bug-h1224-true-but-empty-claims.md](bug-h1224-true-but-empty-claims.md): one leader could stop every listing and watch, and sign nothing false.
- [bug-h860-claims-make-up-for-a-pause.md](bug-h860-claims-make-up-for-a-pause.md): a pause counted as time spent on claims.
- [bug-h902-witness-makes-up-for-a-pause.md](bug-h902-witness-makes-up-for-a-pause.md): a pause during one task left challenges unanswered for four times as long.
- [bug-h960-silent-member-asked-for-records.md](bug-h960-silent-member-asked-for-records.md): fetches from a dead, draining member held up the advice to recover.
- [bug-h606-clock-gone-back-at-a-restart.md](bug-h606-clock-gone-back-at-a-restart.md): a slow clock and one absent member stopped a shard.
- [bug-h604-excuse-truncated.md](bug-h604-excuse-truncated.md): the vouches that excuse a follower were dropped from the log.
- [bug-h603-receipt-that-only-a-peer-has.md](bug-h603-receipt-that-only-a-peer-has.md): a stand-in could not fill, nor a follower close, for lack of a peer's receipt.
- [bug-h1660-founding-under-unknown-rules.md](bug-h1660-founding-under-unknown-rules.md): a firm could sign a founding charter whose rules its program lacks.
- [bug-h1680-a-slow-read-refuses-a-comparison.md](bug-h1680-a-slow-read-refuses-a-comparison.md): a read that met a failover refused a comparison of values.
- [failures-on-four-cores.md](failures-on-four-cores.md): the figures for restarts, a slow server, a lost disk and a long run, and what is still short.
- [bug-h1280-an-outage-that-all-look-into.md](bug-h1280-an-outage-that-all-look-into.md): in a large union, an outage had every server call every other.
- [bug-h1286-h1287-no-room-at-the-full-shape.md](bug-h1286-h1287-no-room-at-the-full-shape.md): the second is open; a gateway that falls behind, and a firm's slow return, with 240 servers on full machines.
- [bug-h1285-the-log-behind-a-thousand-servers.md](bug-h1285-the-log-behind-a-thousand-servers.md): each step of the council's log waited for a lock behind every server's frame.
- [bug-h1284-polls-that-bury-a-councillor.md](bug-h1284-polls-that-bury-a-councillor.md): the later a councillor was, the more often gateways had it send the same epochs.
- [bug-h1283-every-candidate-down.md](bug-h1283-every-candidate-down.md): a shard with two live members waited, as all its spare candidates were down.
- [bug-h1400-h1402-advice-that-never-comes.md](bug-h1400-h1402-advice-that-never-comes.md): no `recover` was advised after three restores, or if a former reserve had the last records.
- [bug-h1401-a-shadow-that-lacks-a-transaction.md](bug-h1401-a-shadow-that-lacks-a-transaction.md): a fill was refused transactions that its supplier had only just stored.
- [bug-h1600-h1602-the-gate-for-payments.md](bug-h1600-h1602-the-gate-for-payments.md): a sudden load of payments was refused, and an excess on slow shards left few made.
- [bug-h1760-h1763-refused-after-a-pause.md](bug-h1760-h1763-refused-after-a-pause.md): a paused client, and payments that had waited for paused shards, were taken for an overload; H1561 is no regression that we could show.
- [bug-h1403-one-shard-fills-the-gate.md](bug-h1403-one-shard-fills-the-gate.md): transactions that waited for a stalled shard took all of a client's room for others.
- [bug-h1282-blocks-too-large-for-a-round.md](bug-h1282-blocks-too-large-for-a-round.md): with thousands of proposals waiting, the council took 16 s for a block.
- [bug-h1281-polls-crowd-out-proposals.md](bug-h1281-polls-crowd-out-proposals.md): the polls of a thousand servers used up what a councillor allows their firms.
- [bug-h1040-slow-server-keeps-its-seats.md](bug-h1040-slow-server-keeps-its-seats.md): lag hardly showed a slow leader, and not at all a server with no seat. *Partly superseded.*
- [bug-h1041-block-after-block.md](bug-h1041-block-after-block.md): a busy council took the servers' processors.
- [bug-h1042-one-frame-for-each-sweep.md](bug-h1042-one-frame-for-each-sweep.md): vouches queued behind frames that sweeps do not take.
- [bug-h760-survivor-without-the-base.md](bug-h760-survivor-without-the-base.md): `status` advised for ever a survivor that could not close.
- [failures-at-the-peak.md](failures-at-the-peak.md): a firm's death and an overload on 32 cores, and a rogue for an hour.
- [going-home.md](going-home.md): H1260 to H1264; a returning server sets the pace of its shards, and windows lend each other room.
- [steps-of-a-change.md](steps-of-a-change.md): what a change of epoch and a firm's return wait for, and H1500, in which a slow machine cost the wrong server its seat.
- [bug-h1501-a-starved-union-stays-down.md](bug-h1501-a-starved-union-stays-down.md): time-outs follow an echo through the queues.
- [bug-h1502-a-wide-transaction-starves.md](bug-h1502-a-wide-transaction-starves.md): a transaction on many busy keys ran out of time.
- [bug-h1503-h1821-refusals-after-an-outage.md](bug-h1503-h1821-refusals-after-an-outage.md): the first is open; calls are refused just after an outage or a pause.
- [bug-h1503-h1821-refusals-after-an-outage.md](bug-h1503-h1821-refusals-after-an-outage.md): calls are refused just after an outage or a pause.
- [failover-under-load.md](failover-under-load.md): statuses, small fetches and a trickle of epochs made a failover feed on itself.
- [bug-a1200-fork-that-was-set-aside.md](bug-a1200-fork-that-was-set-aside.md): a follower that crashed in the next epoch never showed its side of a fork.
- [bug-h1201-empty-era-beside-a-ledger.md](bug-h1201-empty-era-beside-a-ledger.md): a stand-in at the head of an empty `recover` never began the era.
- [bug-a1203-answers-that-were-asked-again.md](bug-a1203-answers-that-were-asked-again.md): a member's first answer was dropped unchecked.
- [bug-h1204-h1205-two-stalls-in-a-sweep.md](bug-h1204-h1205-two-stalls-in-a-sweep.md): gleaning held up a fill, and a sound copy froze after a `recover`.
- [bug-h1523-a-reserve-that-does-not-consent.md](bug-h1523-a-reserve-that-does-not-consent.md): a spare server with a full disk kept a reserve from being tried.
- [bug-h1722-only-two-stand-ins.md](bug-h1722-only-two-stand-ins.md): no `recover` was advised after a survivor was lost.
- [bug-h1206-damage-called-a-full-disk.md](bug-h1206-damage-called-a-full-disk.md): a background job's bad checksum got the wrong advice.
- [bug-h805-followers-that-cannot-close.md](bug-h805-followers-that-cannot-close.md): a rogue leader gave a follower with a wrong clock a time that the other would not take.
- [bug-l761-tail-of-an-earlier-epoch.md](bug-l761-tail-of-an-earlier-epoch.md): a `recover` dropped writes that a sound disk held from an earlier epoch.
- [bug-h660-no-recover-beside-a-rogue.md](bug-h660-no-recover-beside-a-rogue.md): no tool offered a way out for a shard that a rogue held beside a lost disk.
- [bug-h720-writes-sent-only-to-expire.md](bug-h720-writes-sent-only-to-expire.md): in a bad overload, writes ended in doubt that should have been refused.
- [bug-h920-a-flood-costs-other-firms.md](bug-h920-a-flood-costs-other-firms.md): light firms were refused calls, and flooders got unequal shares.
- [bug-h602-one-entry-at-a-time.md](bug-h602-one-entry-at-a-time.md): a slow supplier held up closers and stand-ins for days.
- [bug-h501-rules-without-the-councillors.md](bug-h501-rules-without-the-councillors.md): a switch of rules shut out councillors that were not upgraded.
- [bug-h640-receipt-of-a-lost-branch.md](bug-h640-receipt-of-a-lost-branch.md): after a `recover`, a rogue could lead a copy that was behind onto the abandoned branch.
- [bug-h500-new-era-below-known-receipts.md](bug-h500-new-era-below-known-receipts.md): a shard did not serve after a `recover` that named a base.
- [bug-status-without-the-council.md](bug-status-without-the-council.md): a client that reached no councillor called serving shards stopped.
- [bug-h206-longest-timeout.md](bug-h206-longest-timeout.md): a call with the longest timeout failed at once.
- [bug-h740-copies-of-a-large-write.md](bug-h740-copies-of-a-large-write.md): a slow shard was sent a large write again and again, and stored every copy.
- [bug-h880-idle-connections-closed-by-a-clock.md](bug-h880-idle-connections-closed-by-a-clock.md): a gateway closed idle connections, and a call on its way was left in doubt.
- [bug-h1000-h1001-a-change-of-councillors.md](bug-h1000-h1001-a-change-of-councillors.md): an amendment that outran its block, or retired keys, could stop the council for good.
- [bug-h1060-no-audit-of-a-transaction.md](bug-h1060-no-audit-of-a-transaction.md): `audit` refused the receipt of a transaction.
- [bug-h401-stand-in-fetches-the-whole-ledger.md](bug-h401-stand-in-fetches-the-whole-ledger.md): a late answer was taken for the lack of a receipt.
- [bug-c403-open-beyond-the-base.md](bug-c403-open-beyond-the-base.md): a stop on an invariant, and a stall in the first epoch.
- [bug-h460-one-follower-dies-and-one-misses-an-entry.md](bug-h460-one-follower-dies-and-one-misses-an-entry.md): one death and one lost frame stopped a shard.
- [bug-h461-fill-in-step-with-its-sources.md](bug-h461-fill-in-step-with-its-sources.md): a fill never asked the one server that had the records.
- [bug-h462-stale-copy-after-a-recover.md](bug-h462-stale-copy-after-a-recover.md): a copy that was merely stale took a seat and never filled.
- [bug-h463-last-copy-on-a-drained-server.md](bug-h463-last-copy-on-a-drained-server.md): a survivor never asked a drained server for the last copy.
- [bug-h464-silent-supplier-keeps-stand-ins-out.md](bug-h464-silent-supplier-keeps-stand-ins-out.md): a member that supplied nothing kept every stand-in out.
- [bug-h680-fill-from-one-server-crawls.md](bug-h680-fill-from-one-server-crawls.md): a fill crawled if only one server had the records.
- [bug-h440-leader-spoils-writes.md](bug-h440-leader-spoils-writes.md): a leader that stripped signatures gave no ground for a complaint.
- [bug-h700-large-reads-hold-up-entries.md](bug-h700-large-reads-hold-up-entries.md): large reads through followers slowed everyone's writes.
- [bug-c1061-a-consent-outlived-its-process.md](bug-c1061-a-consent-outlived-its-process.md): a restarted server was seated on its last process's consent, though it had no room.
- [bug-c701-more-seats-than-fit.md](bug-c701-more-seats-than-fit.md): a running server took more seats than fit in its memory.
- [bug-a702-a-lie-among-strays.md](bug-a702-a-lie-among-strays.md): a flood of stray vouches left a lie unproven.
- [bug-a703-no-spot-check-of-a-clients-receipt.md](bug-a703-no-spot-check-of-a-clients-receipt.md): no spot check reached what colluders told a client.
- [bug-h441-feigned-stop.md](bug-h441-feigned-stop.md): a member could end every epoch by claiming a peer's wish.
- [bug-h443-large-reads-through-a-follower.md](bug-h443-large-reads-through-a-follower.md): a follower held every value that a client did not read.
- [bug-h300-one-program-takes-a-gateway.md](bug-h300-one-program-takes-a-gateway.md): connections and memory are now shared out among callers.
- [bug-h301-certificate-read-once.md](bug-h301-certificate-read-once.md): the TLS files are read again, and the etcd port answers `/version` and `/health`.
- [bug-h621-repeat-without-its-record.md](bug-h621-repeat-without-its-record.md): a repeated `prev_kv` or Txn got an error in place of its first answer.
- [bug-h2047-a-fill-beside-a-dead-home.md](bug-h2047-a-fill-beside-a-dead-home.md): a stand-in waited for the word of the server that it stood in for.
- [bug-h2046-narrow-links.md](bug-h2046-narrow-links.md): answers that came late were thrown away and asked for again.
- [bug-h2048-a-draining-server-as-stand-in.md](bug-h2048-a-draining-server-as-stand-in.md): reserves were drawn only from active servers.
- [bug-h2049-overlapping-truncations.md](bug-h2049-overlapping-truncations.md): each truncation of the log of seals deleted from row 0.
- [bug-h2050-a-useless-copy-grows.md](bug-h2050-a-useless-copy-grows.md): a copy that awaited discarding went on following its shard.
- [bug-h2064-all-councillors-rotated.md](bug-h2064-all-councillors-rotated.md): no old councillor was left to hand on the table of epochs.

**Shared rules, and smaller mends**

- [old-attacks.md](old-attacks.md): what became of each earlier attack, and of each L, W and A bug, in the third design.
- [ignored-headers.md](ignored-headers.md): a wish for confirmation is met or refused, and so is a part of a value. *Partly superseded.*
- [bug-a2070-receipt-for-a-write-never-made.md](bug-a2070-receipt-for-a-write-never-made.md): a client got a genuine receipt for a write that never applied.
- [bug-a2072-followers-that-could-not-answer.md](bug-a2072-followers-that-could-not-answer.md): a leader left its honest followers suspected, or with a false loss on their record.
- [bug-a2073-lie-too-far-from-a-root.md](bug-a2073-lie-too-far-from-a-root.md): two honest servers saw a false result, and could not prove it.
- [bug-a2071-slow-proof-freezes-witnesses.md](bug-a2071-slow-proof-freezes-witnesses.md): three frames stopped a server's witnessing.
- [bug-h2074-disputes-freeze-a-server.md](bug-h2074-disputes-freeze-a-server.md): a firm with no seat stopped a shard by disputing its own claim.
- [bug-h2075-excuse-freezes-members.md](bug-h2075-excuse-freezes-members.md): one frame froze both honest members of a shard for minutes.
- [bug-a2077-lie-behind-a-cut.md](bug-a2077-lie-behind-a-cut.md): a lie that was told while the other members were cut off was never proven.
- [bug-h2076-outsider-unseats-every-leader.md](bug-h2076-outsider-unseats-every-leader.md): one server unseated the honest leader of every shard, over and over.
- [bug-a2330-first-entry-on-a-long-base.md](bug-a2330-first-entry-on-a-long-base.md): a rogue's very long base left honest members unable to defend an epoch's first entry.
- [bug-a560-fork-beyond-the-retention.md](bug-a560-fork-beyond-the-retention.md): a fork went unproven if a follower stayed away beyond `retention`.
- [bug-a702-strays-beyond-the-pace.md](bug-a702-strays-beyond-the-pace.md): a rogue could hide a signed lie in a flood of its own vouches.
- [bug-a1203-answers-that-are-only-sampled.md](bug-a1203-answers-that-are-only-sampled.md): a false answer to a direct read could go unproven if a write overtook it.
- [bug-k11-claim-on-an-invented-ledger.md](bug-k11-claim-on-an-invented-ledger.md): a false listing or watch that named an invented ledger or root was not proven.
- [bug-k12-fork-of-seals.md](bug-k12-fork-of-seals.md): a fork of only a server's seals may go unproven. Open: it can look like lost seals, and passing seals on cost 48%.
- [bug-k13-censor-leaves-no-evidence.md](bug-k13-censor-leaves-no-evidence.md): a leader that ignores a client is replaced, but leaves no evidence. No fix: lost replies give the same bytes.
- [bug-k9-colluders-beside-a-stand-in.md](bug-k9-colluders-beside-a-stand-in.md): two colluders' false state root or result is proven by the server that catches up.
- [bug-k14-councillor-that-votes-twice.md](bug-k14-councillor-that-votes-twice.md): a councillor that votes twice is never proven guilty. No fix: an honest one on an old disk does the same.
- [bug-k10-proof-shows-hidden-keys.md](bug-k10-proof-shows-hidden-keys.md): a proof shows every client keys and amounts that access rules hide. Fixed for clients.
- [bug-a2764-fork-after-giving-way.md](bug-a2764-fork-after-giving-way.md): a follower that had taken the other side of a fork compared it with nothing.
- [bounds-on-work.md](bounds-on-work.md): the tests that a member can defend and prove whatever it must, and that no frame stops it.
- [bug-k18-no-quotas.md](bug-k18-no-quotas.md): any client could fill the disks, even one with no rights. A term now bounds each firm.
- [bug-k15-unchecked-truncation.md](bug-k15-unchecked-truncation.md): a server could shorten an audit by saying that it had truncated its ledger.
- [bug-a605-loss-after-a-new-seat.md](bug-a605-loss-after-a-new-seat.md): the manual still listed a loss that an honest server no longer admits.
- [bug-l563-ledger-shown-to-outsiders.md](bug-l563-ledger-shown-to-outsiders.md): a member that was cut off showed its ledger to any possible stand-in. Fixed under rules 4, but for a successor union.
- [bug-h2760-h2761-one-signer-ends-an-audit.md](bug-h2760-h2761-one-signer-ends-an-audit.md): a receipt got no verdict if one signer lacked the ledger, though the others had it.
- [bug-h2331-era-base-at-the-last-receipt.md](bug-h2331-era-base-at-the-last-receipt.md): `status` advised a second `recover` that was not needed.
- [bug-a3440-two-signings-at-once.md](bug-a3440-two-signings-at-once.md): two runs of `charter sign` at once signed rival amendments.
- [bug-w3500-a-cause-that-was-not-described.md](bug-w3500-a-cause-that-was-not-described.md): the API's description lacked the cause `frozen`.
- [bug-a3501-two-colluders-false-listing.md](bug-a3501-two-colluders-false-listing.md): nobody shows the third member a listing that the other two have falsified. Open.
- [bug-h3442-status-is-silent-about-full-disks.md](bug-h3442-status-is-silent-about-full-disks.md): `status` gave no warning while no server could take a seat.
- [bug-h3445-councillors-that-start-too-soon.md](bug-h3445-councillors-that-start-too-soon.md): a councillor keeps its votes in each rival successor apart.
- [bug-a3502-a-fetched-version-displaces-one-that-was-run.md](bug-a3502-a-fetched-version-displaces-one-that-was-run.md): one more invented state convicted the server that filled from it.
- [bug-h3447-a-restore-outlasts-its-hour.md](bug-h3447-a-restore-outlasts-its-hour.md): the manual and `torn` took a restore to lapse a lease too soon.
- [bug-h3448-go-programs-at-the-switch.md](bug-h3448-go-programs-at-the-switch.md): no upgrade step said to rebuild Go programs.
- [bug-c3402-too-few-files.md](bug-c3402-too-few-files.md): a councillor started with so few files that idle connections ended it.
- [bug-a3503-a-header-that-is-not-written-back.md](bug-a3503-a-header-that-is-not-written-back.md): an invented header made a restarted server differ from a replay.

## Superseded entries

These describe code that has gone. A bug that one calls open was open at 700a3bcd.

**Accountability**

- [bug-w1221-answered-before-every-shard-knew.md](bug-w1221-answered-before-every-shard-knew.md): an add could get a lower revision than one that had been answered.
- [idempotent-txns.md](idempotent-txns.md): how the repeat of a Txn that reads first gets the first outcome.
- [any-txn.md](any-txn.md): every Txn on one key from one condition, and what other people's clients do.
- [verify-then-act.md](verify-then-act.md): how the first design failed, the second, and what that costs.
- [descent.md](descent.md): checking a snapshot by the log's hash, anchors, and confirming after a restart.
- [snapshots-after-forks.md](snapshots-after-forks.md): how a snapshot could undo a confirmed write, and the arguments that failed.
- [receipts-after-moves.md](receipts-after-moves.md): confirming a receipt that no stream leads to any more.
- [third-signature.md](third-signature.md): why a move needs a third server's signature.
- [doubts.md](doubts.md): who must be heard when a move may have been forgotten, and why that is enough.
- [coming-back.md](coming-back.md): a firm returns at peak load: skip first, backfill later, and the numbers.
- [catching-up-again.md](catching-up-again.md): a witness that is behind, now that its replica waits for it.
- [who-audits.md](who-audits.md): replicas as witnesses, and a feed of inputs.
- [replayable-raft.md](replayable-raft.md): etcd's Raft as a pure function with checkpoints.
- [catching-up.md](catching-up.md): what catching up cost the first design on a busy machine, and the remedies that we tried.
- [abusing-moves.md](abusing-moves.md): what rogues could do with amendments and moves.
- [gossip.md](gossip.md): who hears of suspicions and proofs in a large union.

**The store**

- [vouchers.md](vouchers.md): restarts, old disks and floors.
- [keeping-the-last-copy.md](keeping-the-last-copy.md): why a server gives up a copy only on the present word of the holders.
- [two-hops.md](two-hops.md): receipts straight from the follower, which were faster and broke two promises.
- [farewell.md](farewell.md): a planned stop needs one grant.
- [state-trie.md](state-trie.md): state roots, their storage, and snapshots.
- [one-log.md](one-log.md): Pebble's log as the only one, since replaced.
- [digests-once.md](digests-once.md): where the log's bytes went, and a witness's record that is written once.
- [refilling.md](refilling.md): a server of 10 GB gets its records back, under load and within its memory.
- [moving-seats.md](moving-seats.md): refilling a seat, and how a replay knows the charter.
- [one-follower.md](one-follower.md): a read's quorum round, and replaying less.
- [export.md](export.md): reading a whole shard while it changes, and importing with history.
- [waiting-receipts.md](waiting-receipts.md): receipts that wait for a witness which is away go to the disk.
- [client-cost.md](client-cost.md): the Go client under load, and what it adds to the slowest percentile.

**Checking and measuring**

- [rogues.md](rogues.md): how rogues cheat, and how fast they are caught.
- [simulator.md](simulator.md): the deterministic simulator, and what it found.
- [oracle.md](oracle.md): judging runs by their outcome, and a rogue that follows no script.
- [aimed-runs.md](aimed-runs.md): runs that play one attack each, for rules that random faults no longer reach.
- [replaced-tests.md](replaced-tests.md): which tests the second design replaced, and what holds their promises now.
- [first-figures.md](first-figures.md): the first design on one machine.
- [baseline.md](baseline.md): the first figures, of the first design.
- [when-to-seal.md](when-to-seal.md): spacing seals, the cost of a frame, and idle servers.
- [cheaper-replay.md](cheaper-replay.md): the witness's bookkeeping, and where a server's time goes now.
- [shared-results.md](shared-results.md): a witness that reuses its own replica's results, against full shadow replicas.
- [smaller-receipts.md](smaller-receipts.md): the bytes of signatures and feeds.
- [busy-shard.md](busy-shard.md): 30,000 a second on one shard, and a follower that must rejoin it.
- [cheaper-steps.md](cheaper-steps.md): memory, prefetching and other attempts on the cost of a step.
- [ten-minutes.md](ten-minutes.md): long runs, and shards that all did their chores at once.

**Mechanisms of the first design**

- [one-remedy.md](one-remedy.md): the full form, whatever has stopped an audit.
- [stamps.md](stamps.md): a wiped or new witness does not replay what others have.
- [waiting.md](waiting.md): authenticators that wait to be compared while their witness restarts.
- [lost-logs.md](lost-logs.md): admissions of loss, and restarts from invented disks.
- [testimony.md](testimony.md): keeping what bears out a lost log when a second disk follows the first.
- [choosing-a-position.md](choosing-a-position.md): the escapes that a review found.
- [agreement.md](agreement.md): attacks on founding a stream by agreement, and on skipping released history.
- [second-opinion.md](second-opinion.md): how a witness with no records keeps from being given invented ones.

**The repairs of the second design**

- [what-the-repairs-cost.md](what-the-repairs-cost.md): the fixes' cost in speed, disk and availability, and the formats that changed.
- [suspicions-decided.md](suspicions-decided.md): verdicts on what was only suspected, and attacks on fixes.

**Lost data (L)**

- [bug-l1-returning-server.md](bug-l1-returning-server.md): old stream numbers passed for newer ones, and two replicas each relied on the other.
- [bug-l2-leaver-erases.md](bug-l2-leaver-erases.md): a leaver erased on the charter's word alone.
- [bug-l3-restore-after-moves.md](bug-l3-restore-after-moves.md): a restore now goes by the disks that servers will start from, and keeps sound ones.
- [bug-l4-terms-go-back-at-a-waiver.md](bug-l4-terms-go-back-at-a-waiver.md): an old copy won the election after a restore; terms now rise with each waiver.
- [bug-l5-older-disk.md](bug-l5-older-disk.md): any peer with a log counted as able to refill.
- [bug-l5b-waivers-and-better-copies.md](bug-l5b-waivers-and-better-copies.md): a waiver went on from a worse copy than there was.
- [bug-l6-history-erased.md](bug-l6-history-erased.md): leavers deleted versions that no successor had fetched.
- [bug-l7-kept-signatures.md](bug-l7-kept-signatures.md): a rogue showed each a signature from before a lost disk.
- [bug-l7b-kept-signatures-again.md](bug-l7b-kept-signatures-again.md): a rogue could still have the last honest copy erased, so a blank opening now keeps the old log.
- [bug-l8-one-firms-manifest.md](bug-l8-one-firms-manifest.md): manifests are signed, checked against the charter, and count only in pairs.
- [bug-l61-manifest-by-a-replaced-key.md](bug-l61-manifest-by-a-replaced-key.md): a manifest counts only under the key that held its seats.
- [bug-l9-giving-way.md](bug-l9-giving-way.md): it now keeps its log as a fallback until it is refilled.
- [bug-l11-late-append.md](bug-l11-late-append.md): two commits that never existed at one time were added up.
- [bug-l12-waiver-excuses-for-ever.md](bug-l12-waiver-excuses-for-ever.md): the excuse was kept in memory, and came back at every start.
- [bug-l13-snapshot-loses-values.md](bug-l13-snapshot-loses-values.md): staging deleted the value of another key with the same revision.
- [bug-l14-refilled-with-a-fork.md](bug-l14-refilled-with-a-fork.md): a floor has no hash, so a grant now names an anchor.
- [bug-l15-confirmed-by-a-lost-disk.md](bug-l15-confirmed-by-a-lost-disk.md): a witness now waits for a peer's new stream.
- [bug-l16-confirm-forgets.md](bug-l16-confirm-forgets.md): once any result is given up, `Confirm` fails for every caller, and after a restart or a crash too.
- [bug-l17-leavers-lost-branch.md](bug-l17-leavers-lost-branch.md): a log from before a move outranked one from after it.
- [bug-l22-confirmed-beside-a-fallback.md](bug-l22-confirmed-beside-a-fallback.md): a replica confirmed a write, and a waiver took it back to a log without it.
- [bug-l23-a-tail-wins-under-a-waiver.md](bug-l23-a-tail-wins-under-a-waiver.md): a rogue's uncommitted side branch was elected over a confirmed write.
- [bug-l24-lost-branch-again.md](bug-l24-lost-branch-again.md): L24 and L25; two ways round the fix of L17.
- [bug-l26-branch-of-a-lost-disk.md](bug-l26-branch-of-a-lost-disk.md): under a waiver a rogue brought back a branch whose only witness has lost its disk.
- [bug-l18-waiver-elects-a-fork.md](bug-l18-waiver-elects-a-fork.md): under a waiver a rogue's fork was elected, and the honest replica gave its confirmed writes up.
- [bug-l27-a-forgotten-move.md](bug-l27-a-forgotten-move.md): a signer of a move loses its disk, and comes back on the other side of a fork.
- [bug-l40-doubt-ends-too-soon.md](bug-l40-doubt-ends-too-soon.md): writes that waited for a forgotten move were confirmed once it was learnt.
- [bug-l41-new-arbiter-ends-a-doubt.md](bug-l41-new-arbiter-ends-a-doubt.md): a doubt waits until the former arbiter has handed over.
- [bug-l42-waiver-ends-a-doubt.md](bug-l42-waiver-ends-a-doubt.md): no waiver ends a doubt.
- [bug-l46-waiver-leaves-out-the-signer.md](bug-l46-waiver-leaves-out-the-signer.md): a waiver that leaves out a holder begins one, which the arbiter and two old holders must end.
- [bug-l47-former-arbiter-forgets.md](bug-l47-former-arbiter-forgets.md): an arbiter in doubt passes no move on.
- [bug-l48-machine-goes-back-with-its-memory.md](bug-l48-machine-goes-back-with-its-memory.md): open; a snapshot of memory has the stamp too.
- [bug-l49-missed-successor-gives-way.md](bug-l49-missed-successor-gives-way.md): a successor that a waiver has missed keeps its log when it is seated again.
- [bug-l69-missed-move-and-a-lost-successor.md](bug-l69-missed-move-and-a-lost-successor.md): L69 and L73; every holder of a missed roster is waited for, whichever waiver leaves it out.
- [bug-l70-two-arbiters-count-grace-apart.md](bug-l70-two-arbiters-count-grace-apart.md): a move that is handed over needs the leaver's word too.
- [bug-l71-former-arbiter-goes-back.md](bug-l71-former-arbiter-goes-back.md): every amendment changes the stamp.
- [bug-l72-stamp-outlasts-a-run.md](bug-l72-stamp-outlasts-a-run.md): a start that refuses its `--run-dir` deletes the old stamp.
- [bug-l43-remedy-replaces-the-newest-disk.md](bug-l43-remedy-replaces-the-newest-disk.md): after a restore, `status` had the firms replace the disk with the latest writes.
- [bug-l32-close-on-a-failing-disk.md](bug-l32-close-on-a-failing-disk.md): a client that was closed on a failing disk deleted receipts that it had failed to write again.
- [bug-l34-restore-elects-a-fork.md](bug-l34-restore-elects-a-fork.md): at a restore both honest copies gave way to a rogue's fork.
- [bug-l35-copy-of-a-lost-branch.md](bug-l35-copy-of-a-lost-branch.md): under a waiver an honest server's backup of a lost branch was elected.
- [bug-l36-fallback-lost-at-a-blank-opening.md](bug-l36-fallback-lost-at-a-blank-opening.md): a disk that was shown to be old lost its fallback.
- [bug-l50-a-withheld-move.md](bug-l50-a-withheld-move.md): a move was approved after its honest signer had lost its disk, and a waiver then undid confirmed writes.
- [bug-l51-an-answer-from-a-lost-stream.md](bug-l51-an-answer-from-a-lost-stream.md): a leaver approved a move on the word of a stayer whose disk had since gone back.
- [bug-l52-old-copies-free-a-leavers-versions.md](bug-l52-old-copies-free-a-leavers-versions.md): under a waiver, holders that did not yet know what they lacked had a leaver delete it.
- [bug-l53-eviction-loses-kept-versions.md](bug-l53-eviction-loses-kept-versions.md): the check before an eviction, and an export, overlooked the versions that a leaver keeps.
- [bug-l54-attestations-of-an-earlier-log.md](bug-l54-attestations-of-an-earlier-log.md): attestations from before disks went back made a newer copy give way.
- [bug-l55-versions-behind-a-withheld-stretch.md](bug-l55-versions-behind-a-withheld-stretch.md): holders took versions only from the newest back.
- [bug-l37-history-freed-with-the-old-copy.md](bug-l37-history-freed-with-the-old-copy.md): an old copy was freed before its history had been fetched again.
- [bug-l38-recheck-beside-an-old-log.md](bug-l38-recheck-beside-an-old-log.md): a replica confirmed a reply that its old log lacked.
- [bug-l57-fork-certified-while-waiting.md](bug-l57-fork-certified-while-waiting.md): a witness that waited to join dropped the proof of a fork that it had certified.
- [bug-l65-witness-away-beyond-grace.md](bug-l65-witness-away-beyond-grace.md): partly open; a fork went unproven if a witness was away for days.
- [bug-l76-eviction-loses-a-holders-versions.md](bug-l76-eviction-loses-a-holders-versions.md): an eviction overlooked the versions that only a holder had.
- [bug-l93-a-disk-comes-back-with-a-move.md](bug-l93-a-disk-comes-back-with-a-move.md): a stayer's first disk came back, and spoke for a move that a rogue had kept.
- [bug-l94-displaced-process-speaks-for-a-move.md](bug-l94-displaced-process-speaks-for-a-move.md): so did a first process that still ran.
- [bug-l95-two-lost-disks-and-a-rogue.md](bug-l95-two-lost-disks-and-a-rogue.md): open; no honest copy is left.
- [bug-l96-waiver-leaves-out-the-last-honest-copy.md](bug-l96-waiver-leaves-out-the-last-honest-copy.md): a holder that a waiver left out was asked about moves, and not about writes.
- [bug-h209-second-waiver-unseats-the-only-copy.md](bug-h209-second-waiver-unseats-the-only-copy.md): a rogue's false claim brought a second waiver, and two holders that were never filled answered for the writes.
- [bug-l126-waiver-beside-a-disk-with-its-stamp.md](bug-l126-waiver-beside-a-disk-with-its-stamp.md): each synced batch is noted in memory, so a disk that goes back without a reboot is seen to.
- [bug-l127-early-eviction-of-the-last-copy.md](bug-l127-early-eviction-of-the-last-copy.md): open; an eviction gives up that copy, so `publish` refuses it until two holders are sure that they need none.
- [bug-l116-displaced-process-asks-again.md](bug-l116-displaced-process-asks-again.md): a loss in another shard put a displaced process back in the arbiter's note.
- [bug-l117-first-process-asks-last.md](bug-l117-first-process-asks-last.md): so did a doubt that it had when it was displaced.
- [bug-l128-displaced-process-in-a-later-roster.md](bug-l128-displaced-process-in-a-later-roster.md): a second process announces itself to every server that may become the arbiter.
- [bug-l139-successor-misses-a-leaders-doubt.md](bug-l139-successor-misses-a-leaders-doubt.md): a successor that missed that process's pings confirmed its writes all the same.
- [bug-l97-waiver-forgets-a-witness.md](bug-l97-waiver-forgets-a-witness.md): a waiver ended the wait for a witness that had one branch of a fork.
- [bug-l98-eviction-of-a-holder-that-catches-up.md](bug-l98-eviction-of-a-holder-that-catches-up.md): an eviction overlooked the versions of a holder that had just restarted.
- [bug-l131-restore-leaves-out-a-replacements-disk.md](bug-l131-restore-leaves-out-a-replacements-disk.md): a restore left out the only sound disk, if its server had replaced another of its firm.
- [bug-l132-one-amendment-evicts-every-holder.md](bug-l132-one-amendment-evicts-every-holder.md): one amendment could evict every holder of a shard.
- [bug-l133-waiver-without-the-last-disk.md](bug-l133-waiver-without-the-last-disk.md): `publish` let a waiver do without the only disk that was left.
- [bug-l140-eviction-of-two-that-answer-late.md](bug-l140-eviction-of-two-that-answer-late.md): two holders could still be evicted at once, if they answered late.
- [bug-l150-eviction-of-a-leaver.md](bug-l150-eviction-of-a-leaver.md): `publish` evicted a leaver on one holder's word.
- [bug-l151-stamp-in-a-read-only-directory.md](bug-l151-stamp-in-a-read-only-directory.md): a server ran beside a stamp that it could not remove, which later vouched for an old image.
- [bug-l160-stamp-that-a-group-may-write.md](bug-l160-stamp-that-a-group-may-write.md): a stamp that could not be removed was passed over if its group could write to it.
- [bug-l161-stamp-of-a-third-user.md](bug-l161-stamp-of-a-third-user.md): a stamp of a third user's was passed over; a server no longer starts with a `--run-dir` that it cannot use.
- [bug-l170-stamp-in-an-earlier-directory.md](bug-l170-stamp-in-an-earlier-directory.md): a stamp outlasted a run with another `--run-dir`.
- [bug-l180-leaver-of-an-unfilled-move.md](bug-l180-leaver-of-an-unfilled-move.md): a waiver did not wait for a leaver whose newcomer was never filled.
- [bug-l182-leaver-erases-the-third-copy.md](bug-l182-leaver-erases-the-third-copy.md): such a leaver erased its copy when it was invited back.
- [bug-l183-third-copy-erased-after-grace.md](bug-l183-third-copy-erased-after-grace.md): and after `grace`.
- [bug-l184-leaver-of-a-missed-move.md](bug-l184-leaver-of-a-missed-move.md): nor did a waiver wait for the leaver of a move that it had missed.
- [bug-l185-reseated-on-a-stale-copy.md](bug-l185-reseated-on-a-stale-copy.md): a disk counted as having every confirmed write across a roster without it.
- [bug-l171-leader-in-doubt-is-left-out.md](bug-l171-leader-in-doubt-is-left-out.md): a leader in doubt that a second waiver left out did not answer for what its followers had confirmed.
- [bug-l172-client-spreads-an-abandoned-restore.md](bug-l172-client-spreads-an-abandoned-restore.md): a gateway spread a restore that the firms had signed and abandoned.
- [bug-l173-server-obeys-an-abandoned-restore.md](bug-l173-server-obeys-an-abandoned-restore.md): a server that was started on such a file obeyed it.
- [bug-l197-prepared-disk-obeys-an-abandoned-restore.md](bug-l197-prepared-disk-obeys-an-abandoned-restore.md): open; on a backup, or a disk that was just described, it still does.
- [bug-l196-restore-ignores-a-holder-that-is-behind.md](bug-l196-restore-ignores-a-holder-that-is-behind.md): a restore ignored the sound disk of a holder that was catching up.
- [bug-l198-guide-overwrites-newer-values.md](bug-l198-guide-overwrites-newer-values.md): the guide to restoring had firms overwrite newer values.
- [bug-l181-restore-ignores-a-leavers-disk.md](bug-l181-restore-ignores-a-leavers-disk.md): a restore ignored the sound disk of a server whose seats had moved.
- [bug-l186-move-hides-a-left-out-holder.md](bug-l186-move-hides-a-left-out-holder.md): an old disk that learnt of a move forgot whom an earlier waiver had left out.
- [bug-l187-lost-disks-after-grace.md](bug-l187-lost-disks-after-grace.md): a doubt that had lapsed let a lost disk answer for the writes.
- [bug-l188-leader-is-waived-in-doubt.md](bug-l188-leader-is-waived-in-doubt.md): a leader that a waiver replaced in doubt did not answer for its writes.
- [bug-l189-word-for-another-log.md](bug-l189-word-for-another-log.md): a holder's word on the writes was kept by one whose log had not gone on from that waiver.
- [bug-l200-report-for-another-log.md](bug-l200-report-for-another-log.md): nor was a left-out holder's own report forgotten.
- [bug-l201-leader-in-doubt-is-kept-once.md](bug-l201-leader-in-doubt-is-kept-once.md): a leader in doubt did not answer for its writes if one waiver had kept it.
- [bug-l202-grace-ends-before-a-claim.md](bug-l202-grace-ends-before-a-claim.md): the wait for a left-out holder lapsed while the shard was still down.
- [bug-l203-forged-manifest-takes-the-third-seat.md](bug-l203-forged-manifest-takes-the-third-seat.md): open; a forged manifest can take a restore's third seat from a sound disk.
- [bug-l190-restore-across-a-waiver.md](bug-l190-restore-across-a-waiver.md): a disk from after a waiver undid the newer copies of a later restore.
- [bug-l191-description-overtaken-by-a-move.md](bug-l191-description-overtaken-by-a-move.md): a restore counted on a sound disk that had given the shard up since it was described.
- [bug-h235-former-holder-on-a-backup.md](bug-h235-former-holder-on-a-backup.md): a backup's mark on a log without records made a successor wait for the dead leaver.
- [bug-l115-leaver-of-a-second-missed-move.md](bug-l115-leaver-of-a-second-missed-move.md): after a waiver that missed two moves, nobody waited for the server that had left in between.

**Wrong answers (W)**

- [bug-w1-three-empty-disks.md](bug-w1-three-empty-disks.md): three volumes that were not mounted passed for a new union; `ledgerwatch init`.
- [bug-w2-a-shard-that-went-back.md](bug-w2-a-shard-that-went-back.md): a client remembers how far each shard has got, and refuses one that has less until a waiver or a proof says why.
- [bug-w3-backups-taken-for-current.md](bug-w3-backups-taken-for-current.md): a copy is marked as one, and neither joins nor grants.
- [bug-w4-farewell-in-a-copy.md](bug-w4-farewell-in-a-copy.md): a farewell counts only with a token that is not on the disk.
- [bug-w5-txn-called-refused.md](bug-w5-txn-called-refused.md): a Txn that has sent a write is never said to have had no effect.
- [bug-w6-missing-and-clocks.md](bug-w6-missing-and-clocks.md): `missing` no longer compares a server's clock with the gateway's.
- [bug-w7-receipt-of-another-shard.md](bug-w7-receipt-of-another-shard.md): a reply counts only if it is signed for its key's own shard.
- [bug-w8-none-missing.md](bug-w8-none-missing.md): the verifier says of an imported history only that each write is signed by its writer.
- [bug-w9-gap-in-imported-history.md](bug-w9-gap-in-imported-history.md): where a full history is cut no longer depends on the size of the version that stands there.
- [bug-w10-resumed-listing.md](bug-w10-resumed-listing.md): a listing finishes each shard as of the heads at which it began it, or fails.
- [bug-w17-bookmark-skips-an-export.md](bug-w17-bookmark-skips-an-export.md): a bookmark's writer is judged by the whole prefix.
- [bug-w18-bookmark-outlives-a-fork.md](bug-w18-bookmark-outlives-a-fork.md): a fork could undo an import and leave its bookmark.
- [bug-w19-planted-history.md](bug-w19-planted-history.md): `history` believed whoever had written an imported history.
- [bug-w29-stale-read-is-confirmed.md](bug-w29-stale-read-is-confirmed.md): a replica that had been replaced unawares gave a stale read, which was confirmed.
- [bug-w33-plain-reads-after-a-missed-move.md](bug-w33-plain-reads-after-a-missed-move.md): a shard stops once it knows that a waiver has missed a move; open before that.
- [bug-w35-a-waiver-without-the-move.md](bug-w35-a-waiver-without-the-move.md): a client that knew a waiver, but not the move before it, took a stale read for confirmed.
- [bug-w36-a-cut-from-a-lost-stream.md](bug-w36-a-cut-from-a-lost-stream.md): a signature from a stream that the leaver had lost was a move's cut, and covered stale reads.
- [bug-w24-a-colleagues-bookmark.md](bug-w24-a-colleagues-bookmark.md): an import believed any client of its own firm.
- [bug-w32-a-bookmark-for-a-narrower-importer.md](bug-w32-a-bookmark-for-a-narrower-importer.md): it still did if the importer had as few rights as the forger.
- [bug-w39-undone-write-not-listed.md](bug-w39-undone-write-not-listed.md): a write that a fork had undone could be missing from `/v1/discarded`, or be listed at the revision of its retry.
- [bug-w44-displaced-streams-vouch-for-each-other.md](bug-w44-displaced-streams-vouch-for-each-other.md): two firms had a stale read confirmed by way of their displaced processes.
- [bug-w41-a-result-put-before-a-waiver.md](bug-w41-a-result-put-before-a-waiver.md): a follower could sign that a result came before a waiver, which then excused its loss.
- [bug-w40-one-stream-vouched-for-a-shard.md](bug-w40-one-stream-vouched-for-a-shard.md): a rogue's old stream hid from a client that a shard had gone back.
- [bug-w47-zero-time-in-a-manifest.md](bug-w47-zero-time-in-a-manifest.md): a manifest with no time hid the older copies of other shards.
- [bug-w48-first-bookmark-undone.md](bug-w48-first-bookmark-undone.md): an import's first bookmark was not confirmed.
- [bug-w49-import-repeated-by-a-colleague.md](bug-w49-import-repeated-by-a-colleague.md): a true bookmark was not believed, and a deleted key came back.
- [bug-w51-lookup-of-a-read-on-no-stream.md](bug-w51-lookup-of-a-read-on-no-stream.md): two firms could slip a stale read in among those that a witness would look up.
- [bug-w54-import-writes-a-record-twice.md](bug-w54-import-writes-a-record-twice.md): a key's own history decides whether an import writes it.
- [bug-w55-import-that-left-no-trace.md](bug-w55-import-that-left-no-trace.md): a write that is newer than its key's imported history may be an import's, and is not repeated.
- [bug-w56-imported-history-is-its-writers-word.md](bug-w56-imported-history-is-its-writers-word.md): two firms sign for each version in an imported history.
- [bug-w57-late-import-undoes-a-delete.md](bug-w57-late-import-undoes-a-delete.md): an import creates a key on a condition that cannot come true twice.
- [bug-w73-an-older-call-replaced-a-point.md](bug-w73-an-older-call-replaced-a-point.md): a rogue's answer to an older call made a client forget a lost write.
- [bug-w74-late-result-of-a-lost-branch.md](bug-w74-late-result-of-a-lost-branch.md): a client accepted a late reply to a write that the shard had lost.
- [bug-w75-index-that-wraps-round.md](bug-w75-index-that-wraps-round.md): two firms had a false read confirmed by an index that wrapped round.
- [bug-w76-stale-read-of-an-earlier-run.md](bug-w76-stale-read-of-an-earlier-run.md): a stale read was confirmed after its client had restarted.
- [bug-w103-reads-share-their-bytes.md](bug-w103-reads-share-their-bytes.md): the Go client gave concurrent reads the same bytes.
- [bug-w104-three-small-wrong-answers-by-http.md](bug-w104-three-small-wrong-answers-by-http.md): three small wrong answers by HTTP.
- [bug-w117-unreadable-receipt-is-forgotten.md](bug-w117-unreadable-receipt-is-forgotten.md): a receipt that could not be read back was forgotten, and `Confirm` passed.
- [bug-w105-overtaken-version-stops-an-import.md](bug-w105-overtaken-version-stops-an-import.md): an import of changes left old values, with no fault at all.
- [bug-w106-shortened-history-stops-an-import.md](bug-w106-shortened-history-stops-an-import.md): an import left a busy key at an old value.
- [bug-w107-imported-history-of-two-branches.md](bug-w107-imported-history-of-two-branches.md): an imported history mixed two branches.
- [bug-w108-overlapping-series-without-a-history.md](bug-w108-overlapping-series-without-a-history.md): two series that overlap each wrote a record, if its key's history was deleted.
- [bug-w120-overlapping-series-write-a-record-twice.md](bug-w120-overlapping-series-write-a-record-twice.md): two series of imports that overlap wrote one record twice.
- [bug-w121-record-that-needed-no-write.md](bug-w121-record-that-needed-no-write.md): a series that was imported again undid a user's write.
- [bug-w135-older-record-after-an-unfinished-import.md](bug-w135-older-record-after-an-unfinished-import.md): an overlapping series wrote an older record after a newer one.
- [bug-w136-record-that-was-left-alone.md](bug-w136-record-that-was-left-alone.md): a record that had been left alone undid a user's write after a restore.
- [bug-w137-imports-through-two-clients.md](bug-w137-imports-through-two-clients.md): an import through another client undid a user's write; imports now log their intents.
- [bug-w138-resumed-import-leaves-a-key-behind.md](bug-w138-resumed-import-leaves-a-key-behind.md): after a resumed import, later exports left alone a key that a user had written.
- [bug-w145-export-from-before-a-restore.md](bug-w145-export-from-before-a-restore.md): an export from before a restore replaced a key's true history, and its value.
- [bug-w146-users-write-repeats-a-lost-import.md](bug-w146-users-write-repeats-a-lost-import.md): after a restore, a user's write that repeats an import's lost write is replaced.
- [bug-w147-restore-brings-back-an-earlier-intent.md](bug-w147-restore-brings-back-an-earlier-intent.md): a record is written twice if a restore brings back an earlier intent for its write.
- [bug-w148-unproven-history-and-an-export-from-before-a-restore.md](bug-w148-unproven-history-and-an-export-from-before-a-restore.md): an export from before a restore replaces a history that has no proof.
- [bug-w149-forged-spare-proof.md](bug-w149-forged-spare-proof.md): an unsigned proof in another firm's record kept an export's versions out of a history.
- [bug-w150-older-export-brings-back-a-deleted-key.md](bug-w150-older-export-brings-back-a-deleted-key.md): an older export brought back a key whose delete had needed no write.
- [bug-w151-two-imports-at-once.md](bug-w151-two-imports-at-once.md): two overlapping imports at once left the older record, and neither said so.
- [bug-w152-pending-intent-is-deleted.md](bug-w152-pending-intent-is-deleted.md): open; a record can be written twice if its intent is deleted while its write is on its way.
- [bug-w153-restore-during-an-overwrite.md](bug-w153-restore-during-an-overwrite.md): an import with `--overwrite` that ran across a restore replaced a user's later write.
- [bug-w180-resumed-overwrite-begins-anew.md](bug-w180-resumed-overwrite-begins-anew.md): a resumed import with `--overwrite` replaced a user's write that its first run had left alone.
- [bug-w181-older-import-between-two-reads.md](bug-w181-older-import-between-two-reads.md): an older record that was imported between another import's two reads stayed, and neither said so.
- [bug-w182-overwrite-begins-anew-after-a-restore.md](bug-w182-overwrite-begins-anew-after-a-restore.md): open; an import with `--overwrite` that a restore has stopped replaces a user's later write when it is run again.
- [bug-w162-wish-for-confirmation-dropped.md](bug-w162-wish-for-confirmation-dropped.md): a repeated or contrary header hid a wish for confirmation.
- [bug-w164-half-done-import-called-refused.md](bug-w164-half-done-import-called-refused.md): an import that gave up said that it had had no effect.
- [bug-w166-receipt-shows-a-short-digest.md](bug-w166-receipt-shows-a-short-digest.md): the verifier showed only 64 bits of a value's digest.
- [bug-w160-revision-from-before-a-waiver.md](bug-w160-revision-from-before-a-waiver.md): after a waiver, a conditional write replaced a value that its caller had never read.
- [bug-w161-revision-from-another-branch.md](bug-w161-revision-from-another-branch.md): so it did after a fork.
- [bug-w170-revisions-that-repeat.md](bug-w170-revisions-that-repeat.md): three ways in which it still can (W170 to W172).
- [bug-w173-reads-that-show-no-value.md](bug-w173-reads-that-show-no-value.md): reads with no value, and other forms of condition, got round that guard (W173 to W177).
- [bug-w185-version-that-repeats.md](bug-w185-version-that-repeats.md): open; a Txn on a version or a range of revisions gets round it still.
- [bug-w190-create-revision-after-a-lie.md](bug-w190-create-revision-after-a-lie.md): a lie that hid a fork let an old comparison of the create revision pass.
- [bug-w168-undone-receipt-listed-first.md](bug-w168-undone-receipt-listed-first.md): after a waiver or a restore, the newest receipt was not listed first.
- [bug-w93-recovered-receipt-forgot-its-roster.md](bug-w93-recovered-receipt-forgot-its-roster.md): after a restart, an old move let two firms have a stale read confirmed.

**Accountability and security (A)**

- [bug-a1-new-key-on-an-old-disk.md](bug-a1-new-key-on-an-old-disk.md): a directory is labelled with its key, and not only its name.
- [bug-a2-proof-that-no-file-holds.md](bug-a2-proof-that-no-file-holds.md): one set of bounds says what convicts, in memory and in a file alike, and proofs are kept on disk. It is open that one can pass 8 MiB.
- [bug-a3-lie-forgotten.md](bug-a3-lie-forgotten.md): a message expires, but its signature stays.
- [bug-a4-lie-forgotten-at-restart.md](bug-a4-lie-forgotten-at-restart.md): signatures that wait are on disk.
- [bug-a5-backdated-lie.md](bug-a5-backdated-lie.md): partly open; a client suspects the server for a false result, but a false message leaves no trace.
- [bug-a6-fork-in-hand.md](bug-a6-fork-in-hand.md): every signature is compared with the strays.
- [bug-a7-slow-jobs-take-all-workers.md](bug-a7-slow-jobs-take-all-workers.md): a firm has half of the workers, and one more only answers challenges.
- [bug-a8-relayed-audits.md](bug-a8-relayed-audits.md): a client takes up an audit challenge only on the word of several firms' servers.
- [bug-a9-strays-starve-the-gap.md](bug-a9-strays-starve-the-gap.md): the reasons to challenge a server take turns.
- [bug-a10-fork-with-a-witness-cut-off.md](bug-a10-fork-with-a-witness-cut-off.md): witnesses compare the signatures that they could not verify, too.
- [bug-a11-revoked-keys-still-served.md](bug-a11-revoked-keys-still-served.md): one check of the sender's standing comes before every handler.
- [bug-a12-check-before-a-switch.md](bug-a12-check-before-a-switch.md): a status no longer shows that a switch of rules is spreading, and `fetch` does not spread one.
- [bug-a13-imported-history-replaced.md](bug-a13-imported-history-replaced.md): an import believes a history only from a client that has had the right to write its key.
- [bug-a14-fork-whose-witness-is-evicted.md](bug-a14-fork-whose-witness-is-evicted.md): a successor inherits what the leaver has yet to compare, and an evicted witness is still compared with.
- [bug-a15-signatures-in-another-log.md](bug-a15-signatures-in-another-log.md): the senders' signatures in a segment or a feed are compared too.
- [bug-a16-strides-dropped-on-a-feed.md](bug-a16-strides-dropped-on-a-feed.md): strides are dropped only up to a commit that each peer has signed.
- [bug-a17-verified-mark-forgotten.md](bug-a17-verified-mark-forgotten.md): each batch stores all that it has verified, and not only what it acts on.
- [bug-a18-waiver-on-one-holders-word.md](bug-a18-waiver-on-one-holders-word.md): `status` asks for a waiver only if two holders are amiss.
- [bug-a19-unpublished-amendment-spreads.md](bug-a19-unpublished-amendment-spreads.md): a member does not spread what its file marks as unpublished.
- [bug-a20-fork-in-a-clients-hand.md](bug-a20-fork-in-a-clients-hand.md): a client compares its receipts with each other.
- [bug-a21-fork-buried-under-answered-strays.md](bug-a21-fork-buried-under-answered-strays.md): strays that were answered for could be crowded out.
- [bug-a23-a-restore-took-the-mark-off.md](bug-a23-a-restore-took-the-mark-off.md): an unpublished amendment lost its mark.
- [bug-a26-survey-called-off.md](bug-a26-survey-called-off.md): a client asks the witnesses however silent a holder has been.
- [bug-a27-long-invented-run.md](bug-a27-long-invented-run.md): the rogue chooses how long a trace takes, so it is suspected while that is overdue.
- [bug-a43-a-true-run-traced-for-ever.md](bug-a43-a-true-run-traced-for-ever.md): a rogue could have an honest server's run traced again and again, and so keep it suspected.
- [bug-a38-displaced-process-taken-for-a-liar.md](bug-a38-displaced-process-taken-for-a-liar.md): only a result with no acknowledgement at all counts as backdated.
- [bug-a39-lie-before-a-true-reply.md](bug-a39-lie-before-a-true-reply.md): a client hands over every result that lacks a second signature before it gives it up.
- [bug-a48-proof-leaves-after-a-revocation.md](bug-a48-proof-leaves-after-a-revocation.md): a proof that waited for a sync still went to a client that was revoked meanwhile.
- [bug-a63-answer-built-after-a-revocation.md](bug-a63-answer-built-after-a-revocation.md): a challenge that had waited for its turn was answered although its asker was revoked.
- [bug-a64-signatures-oldest-first.md](bug-a64-signatures-oldest-first.md): a rogue could double the time that an honest server's trace takes.
- [bug-a82-words-that-nobody-gathered.md](bug-a82-words-that-nobody-gathered.md): an unanswered audit challenge could fail to reach any gateway.
- [bug-a90-admission-after-a-resumed-copy.md](bug-a90-admission-after-a-resumed-copy.md): open; a leaver that goes back to its copy admits a loss.
- [bug-a49-challenge-for-a-handover-that-is-reached.md](bug-a49-challenge-for-a-handover-that-is-reached.md): a witness challenged for a range with nothing in it.
- [bug-a50-invented-versions-merged.md](bug-a50-invented-versions-merged.md): a firm with the right to a key could crowd out its true history.
- [bug-a51-fetch-spreads-after-a-silence.md](bug-a51-fetch-spreads-after-a-silence.md): servers that were silent for three seconds were taken to be gone.
- [bug-a52-revoked-client-guesses.md](bug-a52-revoked-client-guesses.md): a witness's verdict told whether a made-up reply was true.
- [bug-a53-survey-nearly-out-of-date.md](bug-a53-survey-nearly-out-of-date.md): a rogue held its answer back until the position was released.
- [bug-a54-false-refusal-in-a-gone-span.md](bug-a54-false-refusal-in-a-gone-span.md): what a client did not accept is given up one by one.
- [bug-a58-result-held-until-its-release.md](bug-a58-result-held-until-its-release.md): a true result that is late still has another firm's signature.
- [bug-a59-lie-behind-thousands-of-refusals.md](bug-a59-lie-behind-thousands-of-refusals.md): open; a witness takes 64 signatures from a firm at a time.

**Crashes (C)**

- [bug-c1-evidence-takes-gigabytes.md](bug-c1-evidence-takes-gigabytes.md): a replay is of one segment and makes a bounded number of nodes, and a member judges one supposed proof at a time.
- [bug-c2-set-aside-overflows-a-batch.md](bug-c2-set-aside-overflows-a-batch.md): a batch has a bound in bytes, and a shard gives up its log only while there is room.
- [bug-c3-padded-feeds.md](bug-c3-padded-feeds.md): a replay copies what it keeps of a feed.
- [bug-c4-one-receipt-keeps-its-parcel.md](bug-c4-one-receipt-keeps-its-parcel.md): such a parcel counts in full, until the last of it is settled.
- [bug-c5-marks-keep-the-spool.md](bug-c5-marks-keep-the-spool.md): a record that lingers is written again, and lets go of its file.
- [bug-c6-export-with-a-heavy-charter.md](bug-c6-export-with-a-heavy-charter.md): an export's charter is looked at before it is built.
- [bug-c16-overlapping-trails.md](bug-c16-overlapping-trails.md): inherited trails may overlap only so much.
- [bug-c28-answer-written-while-encoded.md](bug-c28-answer-written-while-encoded.md): a data race, on an answer that was asked for again.
- [bug-c25-room-between-trails.md](bug-c25-room-between-trails.md): the gap between two trails counted as room.
- [bug-c26-result-without-its-value.md](bug-c26-result-without-its-value.md): a leader could fill a client's memory with copies of one true result.
- [bug-c31-values-beyond-the-limit-on-memory.md](bug-c31-values-beyond-the-limit-on-memory.md): the values of a batch, and the sum of all firms' frames, follow `--memory-mib`.
- [bug-c32-values-read-ahead.md](bug-c32-values-read-ahead.md): values that were read ahead were bounded only by their number.
- [bug-c41-appends-kept-for-an-absent-server.md](bug-c41-appends-kept-for-an-absent-server.md): appends to a paused server took its peers beyond their limit on memory.
- [bug-c42-limit-on-memory-ignores-seats.md](bug-c42-limit-on-memory-ignores-seats.md): a server with many seats accepted a limit on memory that it could not keep.
- [bug-c43-small-value-keeps-its-frame.md](bug-c43-small-value-keeps-its-frame.md): an unanswered append of one byte kept the whole frame that it came in.
- [bug-c44-more-seats-than-fit.md](bug-c44-more-seats-than-fit.md): open; a running server that gains too many seats only warns.
- [bug-c50-sound-row-taken-for-damaged.md](bug-c50-sound-row-taken-for-damaged.md): a read ahead that met a blank opening stopped the server.

**Hangs and other broken promises (H)**

- [bug-h1-planned-restart-during-a-move.md](bug-h1-planned-restart-during-a-move.md): a replica that joined on one grant makes itself heard by the other peer.
- [bug-h2-old-disk-after-a-move.md](bug-h2-old-disk-after-a-move.md): a peer that had not joined did not count as having records.
- [bug-h3-only-candidate-barred.md](bug-h3-only-candidate-barred.md): a leader that has stepped down is forgotten, and one that is of no use is no reason to bar another.
- [bug-h4-server-back-after-grace.md](bug-h4-server-back-after-grace.md): a stopped shard keeps the log that an absent replica will need.
- [bug-h4b-leader-without-followers.md](bug-h4b-leader-without-followers.md): an idle leader dropped the log that its absent followers needed.
- [bug-h5-waiver-after-a-crash-loop.md](bug-h5-waiver-after-a-crash-loop.md): a full verified log no longer waits for the server that a waiver replaced.
- [bug-h6-status-of-a-leaderless-shard.md](bug-h6-status-of-a-leaderless-shard.md): the status names every shard that has no leader, whatever the cause.
- [bug-h6b-backup-during-a-refill.md](bug-h6b-backup-during-a-refill.md): a backup stopped a shard during another replica's refill.
- [bug-h7-restore-after-an-eviction.md](bug-h7-restore-after-an-eviction.md): an evicted server's seat goes to another, in a restore and in a waiver.
- [bug-h8-closed-sessions.md](bug-h8-closed-sessions.md): a shard that refuses a write's session names the client's highest, and tells two writes of one number apart.
- [bug-h9-refill-thrown-away.md](bug-h9-refill-thrown-away.md): a fetch was abandoned whenever its offer lapsed.
- [bug-h10-seat-lost-during-a-refill.md](bug-h10-seat-lost-during-a-refill.md): a refill ends with its seat.
- [bug-h11-missing-and-write-only-keys.md](bug-h11-missing-and-write-only-keys.md): a write that the gateway may not read back is listed as unsure.
- [bug-h12-headers-outgrow-clients.md](bug-h12-headers-outgrow-clients.md): a receipt in a header leaves out its shard's moves once they would not fit.
- [bug-h13-follower-blames-its-absence.md](bug-h13-follower-blames-its-absence.md): a relayed call's clock stops while the follower has no leader, or is held up.
- [bug-h14-ignored-replica-gets-no-writes.md](bug-h14-ignored-replica-gets-no-writes.md): a peer that is ignored may still follow, and so confirm.
- [bug-h15-kept-behind-never-votes.md](bug-h15-kept-behind-never-votes.md): elections on a long tail are slowed, never barred, and counted by the candidate's own tail.
- [bug-h15b-pauses-run-up-while-idle.md](bug-h15b-pauses-run-up-while-idle.md): a leader that committed nothing was cleared of ending terms.
- [bug-h16-long-uncommitted-tail.md](bug-h16-long-uncommitted-tail.md): no leader can hand a follower a tail with which it could not stand.
- [bug-h16b-checkpoints-before-the-first-commit.md](bug-h16b-checkpoints-before-the-first-commit.md): timed checkpoints stopped a shard, and now do not.
- [bug-h17-large-values-on-a-fork.md](bug-h17-large-values-on-a-fork.md): storage refused the other branch's snapshot for ever.
- [bug-h17b-waits-for-what-nobody-has.md](bug-h17b-waits-for-what-nobody-has.md): a replica waited for ever for versions or strides that nobody had.
- [bug-h18-reports-stall-a-server.md](bug-h18-reports-stall-a-server.md): a firm's servers get half of the main goroutine while others want it.
- [bug-h18b-log-of-a-leaver-never-released.md](bug-h18b-log-of-a-leaver-never-released.md): a server with no seat is reminded of a lost stream too.
- [bug-h19-descending-marks.md](bug-h19-descending-marks.md): a parcel's receipts are sorted in together.
- [bug-h20-follower-kept-out.md](bug-h20-follower-kept-out.md): a leader that leaves a follower out is passed over by both.
- [bug-h20b-refill-without-end.md](bug-h20b-refill-without-end.md): an offer that nobody supplied, or a trickle of parts, kept a follower out.
- [bug-h21-successor-keeps-to-a-lost-root.md](bug-h21-successor-keeps-to-a-lost-root.md): it never turned from a root that its supplier had given up.
- [bug-h22-true-receipts-given-up.md](bug-h22-true-receipts-given-up.md): a displaced stream is followed to its end, and a request for a history is looked up.
- [bug-h22b-deposed-leader-gives-up-writes.md](bug-h22b-deposed-leader-gives-up-writes.md): a witness took itself for caught up, and gave up writes that it had yet to get.
- [bug-h23-receipts-wait-after-refills.md](bug-h23-receipts-wait-after-refills.md): a report pays for reading each version only once.
- [bug-h24-recovery-on-full-machines.md](bug-h24-recovery-on-full-machines.md): run again on one machine, recovery keeps its limits; the audit takes minutes if processors are full.
- [bug-h118-slow-return-on-full-machines.md](bug-h118-slow-return-on-full-machines.md): open; on full machines a server that returns can take over a minute to catch up and to lead.
- [bug-h119-handover-waits-for-the-next-second.md](bug-h119-handover-waits-for-the-next-second.md): a server was switched off before it had been asked to hand over.
- [bug-h125-leaver-falls-behind.md](bug-h125-leaver-falls-behind.md): while a committed move waited, the shard was on two copies.
- [bug-h126-news-is-slow-to-a-retired-server.md](bug-h126-news-is-slow-to-a-retired-server.md): a drained server that still ran learnt of a move ten seconds late.
- [bug-h127-leaver-on-an-old-disk-keeps-its-log.md](bug-h127-leaver-on-an-old-disk-keeps-its-log.md): a leaver that had gone back to an old disk kept its log for ever.
- [bug-h128-grace-counted-twice.md](bug-h128-grace-counted-twice.md): after two amendments, a wait of up to `grace` could last twice as long.
- [bug-h129-arbiter-misses-a-holder-that-it-has-met.md](bug-h129-arbiter-misses-a-holder-that-it-has-met.md): a seat stayed empty because the arbiter asked only once a second.
- [bug-h130-stream-number-zero-stops-a-witness.md](bug-h130-stream-number-zero-stops-a-witness.md): a rogue could make a server that had just started panic.
- [bug-h131-no-waiver-for-the-last-copy.md](bug-h131-no-waiver-for-the-last-copy.md): `status` named no waiver that could seat the last copy, and the simulator excused a stop without end.
- [bug-h229-simulator-demands-service-of-two-rogues.md](bug-h229-simulator-demands-service-of-two-rogues.md): the simulator blamed the store for a shard that two rogues kept slow.
- [bug-l85-acknowledged-tail-erased.md](bug-l85-acknowledged-tail-erased.md): a follower that a waiver left out erased the only copy of a write that it had acknowledged.
- [bug-h25-receipts-of-a-lost-branch.md](bug-h25-receipts-of-a-lost-branch.md): a witness waited for a commit that a leaver had made on a lost branch.
- [bug-h26-waiver-spent-by-an-old-request.md](bug-h26-waiver-spent-by-an-old-request.md): a join request from before a waiver spent it, and a lost disk then never joined.
- [bug-h30-distant-client-after-an-outage.md](bug-h30-distant-client-after-an-outage.md): only calls that were about to expire were sent, so no reply ever named the leader in time.
- [bug-h40-no-waiver-named.md](bug-h40-no-waiver-named.md): H40 and H41; a status waited for a shunned peer's word, or for a leaver's refill.
- [bug-h42-stream-number-goes-back.md](bug-h42-stream-number-goes-back.md): a witness waited for a stream that a waiver had left behind.
- [bug-h43-successor-ready-with-nothing.md](bug-h43-successor-ready-with-nothing.md): that there were no records was taken on one holder's word.
- [bug-h31-receipts-of-a-dead-signer.md](bug-h31-receipts-of-a-dead-signer.md): a witness waited for ever for the log of a server that had left and died.
- [bug-h32-log-of-a-stopped-shard.md](bug-h32-log-of-a-stopped-shard.md): a shard with no leader logs what it refuses. It now drops that if two of its replicas are up on their own disks, and clients soon stop calling it; the rest is open.
- [bug-h46-move-waits-for-a-former-arbiter.md](bug-h46-move-waits-for-a-former-arbiter.md): a seat stayed empty for `grace`, for the sake of an arbiter that had left before its roster was made.
- [bug-h49-old-disk-waits-to-hand-over.md](bug-h49-old-disk-waits-to-hand-over.md): an old disk was kept for the sake of a version that no peer could take.
- [bug-h51-one-seat-keeps-another-from-home.md](bug-h51-one-seat-keeps-another-from-home.md): the wait before a seat goes home again is now that seat's, and not the shard's.
- [bug-h62-allowance-spent-by-a-stranger.md](bug-h62-allowance-spent-by-a-stranger.md): others' signatures in a firm's logs have an allowance of their own.
- [bug-h96-lookups-take-minutes.md](bug-h96-lookups-take-minutes.md): lookups have their own allowance, and share their walks.
- [bug-h220-conflicts-on-a-much-written-key.md](bug-h220-conflicts-on-a-much-written-key.md): the lookup of a conflict goes back only to a point that its client had seen before it signed.
- [bug-h221-reads-crowded-out-by-a-crash-loop.md](bug-h221-reads-crowded-out-by-a-crash-loop.md): a run that is crowded out of a verified log is kept for clients.
- [bug-h222-restarts-renew-a-wait.md](bug-h222-restarts-renew-a-wait.md): open. A replica that restarts within every `grace` never ends its wait for a silent arbiter.
- [bug-h223-conflict-with-no-recent-point.md](bug-h223-conflict-with-no-recent-point.md): open. A client with no recent point can still have a true conflict given up.
- [bug-h228-reads-behind-hundreds-of-streams.md](bug-h228-reads-behind-hundreds-of-streams.md): open; a stream that is crowded out of the overflow too has its reads given up.
- [bug-h97-lookups-have-a-rate.md](bug-h97-lookups-have-a-rate.md): open; that allowance pays for only so many.
- [bug-h98-reports-hold-up-inheriting.md](bug-h98-reports-hold-up-inheriting.md): inheriting has its own allowance.
- [bug-h52-forged-point-by-another-server.md](bug-h52-forged-point-by-another-server.md): a follower's false point counted if another server brought it.
- [bug-h53-records-pile-up-for-a-full-disk.md](bug-h53-records-pile-up-for-a-full-disk.md): copies of receipts waited in memory for a failing disk, until the client stopped.
- [bug-h57-stranded-move.md](bug-h57-stranded-move.md): open; a rogue stayer stops a shard whose move is committed; `status` names the waiver.
- [bug-h58-relays-shaken-off.md](bug-h58-relays-shaken-off.md): a follower keeps relayed calls when a term ends.
- [bug-h59-ready-with-an-empty-root.md](bug-h59-ready-with-an-empty-root.md): an empty root needed no supplier, and so only one holder's word.
- [bug-h60-loss-that-a-rogue-denies.md](bug-h60-loss-that-a-rogue-denies.md): a sound replica says that both its peers have lost data.
- [bug-h61-checkpoint-ends-a-candidacy.md](bug-h61-checkpoint-ends-a-candidacy.md): a candidate forgets at a checkpoint that it stands, and any client can bring one on.
- [bug-h34b-slow-replicas-keep-no-leader.md](bug-h34b-slow-replicas-keep-no-leader.md): with round trips of 1.4 s, term followed term. The waits of an election now follow the round trip.
- [bug-h85-late-answer-lengthens-waits.md](bug-h85-late-answer-lengthens-waits.md): a rogue's late answer was the only measure of a round trip.
- [bug-h86-quick-rogue-beside-slow-replicas.md](bug-h86-quick-rogue-beside-slow-replicas.md): a quick rogue kept the waits of two slow replicas short.
- [bug-h135-spoilt-elections-among-slow-replicas.md](bug-h135-spoilt-elections-among-slow-replicas.md): open; the first turns of pairing off are too short for slow replicas.
- [bug-h64-feigned-doubt.md](bug-h64-feigned-doubt.md): followers ask the arbiter themselves about a leader's doubt.
- [bug-h65-receipts-wait-for-lost-versions.md](bug-h65-receipts-wait-for-lost-versions.md): a witness waited for a gap in its history that nobody could fill.
- [bug-h66-silent-arbiter-after-a-lost-disk.md](bug-h66-silent-arbiter-after-a-lost-disk.md): open; the price of L27's fix.
- [bug-h67-restore-from-disks-far-apart.md](bug-h67-restore-from-disks-far-apart.md): an old copy could not tell a much newer disk from a fork, and the shard stopped.
- [bug-h69-a-point-from-the-future.md](bug-h69-a-point-from-the-future.md): a point that is borne out late was held against calls that began earlier.
- [bug-h72-empty-disk-waits-for-the-long-gone.md](bug-h72-empty-disk-waits-for-the-long-gone.md): two firms tell an empty disk which amendments are old.
- [bug-h73-one-shard-asked-many-times.md](bug-h73-one-shard-asked-many-times.md): a small `RosterAsk` could cost a tenth of a second.
- [bug-h74-advice-to-a-missed-successor.md](bug-h74-advice-to-a-missed-successor.md): how a union of four goes on from a copy that a waiver has missed.
- [bug-h70-two-empty-disks-beside-an-exposed-server.md](bug-h70-two-empty-disks-beside-an-exposed-server.md): `status` took that loss for a failed election.
- [bug-h76-ready-with-an-old-root.md](bug-h76-ready-with-an-old-root.md): a rogue named an old root, and a successor was ready with that.
- [bug-h77-gone-under-an-old-roster.md](bug-h77-gone-under-an-old-roster.md): a witness that had yet to hear of a move had true reads given up.
- [bug-h78-a-kept-move-holds-up-another.md](bug-h78-a-kept-move-holds-up-another.md): a rogue kept its seat by bringing the arbiter a move that it had withheld.
- [bug-h79-restore-with-no-attestation.md](bug-h79-restore-with-no-attestation.md): an old copy now follows the prints back from the newest disk; open if that has none.
- [bug-h80-prints-go-with-a-refill.md](bug-h80-prints-go-with-a-refill.md): partly open; a refill deleted the prints, and a rogue can still withhold a stretch.
- [bug-h83-one-row-spoils-an-answer.md](bug-h83-one-row-spoils-an-answer.md): a rogue could slow the fetching of prints to a row at a time.
- [bug-h84-asks-that-are-passed-on.md](bug-h84-asks-that-are-passed-on.md): another firm could take a client's statements about a point, and have any number signed.
- [bug-h116-silence-cost-a-true-receipt.md](bug-h116-silence-cost-a-true-receipt.md): a witness that heard no prints for half a minute gave a true receipt up.
- [bug-h158-waiver-keeps-an-exposed-holder.md](bug-h158-waiver-keeps-an-exposed-holder.md): the waiver that `status` names for a missed move unseated an honest holder before an exposed one.
- [bug-h171-secret-move-and-a-reboot.md](bug-h171-secret-move-and-a-reboot.md): open; a rogue successor that a waiver has missed stops the shard once a stayer has rebooted.
- [bug-h173-holder-starts-with-the-second-waiver.md](bug-h173-holder-starts-with-the-second-waiver.md): a holder that was down for the waiver which seats the last copy never gave way to it.
- [bug-h174-former-arbiter-names-a-lost-process.md](bug-h174-former-arbiter-names-a-lost-process.md): after a drained arbiter and a lost disk, no seat moved for a day.
- [bug-h184-left-out-rogue-stops-a-shard.md](bug-h184-left-out-rogue-stops-a-shard.md): open; a rogue that is left out can claim the last copy.
- [bug-h172-crash-loop-after-a-replacement.md](bug-h172-crash-loop-after-a-replacement.md): a holder that restarted 256 times after a dead one was replaced could not join again.
- [bug-h207-shelf-too-small-for-a-former-witness.md](bug-h207-shelf-too-small-for-a-former-witness.md): so it was if the dead one had also missed over 128 restarts.
- [bug-h208-serving-without-peers.md](bug-h208-serving-without-peers.md): not a bug; `status` counts a shard that has lost two holders for a few seconds more.
- [bug-h164-messages-expire-before-their-segment.md](bug-h164-messages-expire-before-their-segment.md): a server never caught up if each segment took over five seconds.
- [bug-h200-two-evicted-holders.md](bug-h200-two-evicted-holders.md): no waiver was named for a shard with two evicted holders.
- [bug-h201-handover-moves-no-seat.md](bug-h201-handover-moves-no-seat.md): no seat moved for a day after an arbiter had handed over.
- [bug-h205-former-after-the-fact.md](bug-h205-former-after-the-fact.md): a move made a server that was long switched off a former arbiter.
- [bug-h210-named-waiver-is-refused.md](bug-h210-named-waiver-is-refused.md): `publish` refused the waiver that `status` named for two evicted holders.
- [bug-h211-advance-handover-is-not-passed-on.md](bug-h211-advance-handover-is-not-passed-on.md): a handover in advance was lost with a holder's disk.
- [bug-h226-end-of-a-leavers-stream.md](bug-h226-end-of-a-leavers-stream.md): true histories were given up, though their leader came back soon after its seat had moved.
- [bug-h240-leaver-that-shows-no-stream.md](bug-h240-leaver-that-shows-no-stream.md): a leaver could renew a new witness's wait for it for ever, and stay trusted.
- [bug-h90-passed-over-copy-keeps-a-seat-away.md](bug-h90-passed-over-copy-keeps-a-seat-away.md): open; a server that keeps a copy for the firms takes no seat of that shard.
- [bug-h91-floor-on-a-tail-that-is-cut.md](bug-h91-floor-on-a-tail-that-is-cut.md): under a waiver, a replica cuts its tail before it names a floor.
- [bug-h92-doubts-that-wait-in-a-circle.md](bug-h92-doubts-that-wait-in-a-circle.md): after a power cut, a marked move and a former arbiter wait for each other.
- [bug-h93-arbiter-waits-for-a-later-holder.md](bug-h93-arbiter-waits-for-a-later-holder.md): a successor that never answered the arbiter kept its seat for `grace`.
- [bug-h94-first-waiver-leaves-two-branches.md](bug-h94-first-waiver-leaves-two-branches.md): open; an old disk of another branch takes a second waiver, which `status` now names.
- [bug-h95-waiver-waits-for-a-dead-holder.md](bug-h95-waiver-waits-for-a-dead-holder.md): open; the price of waiting for those old holders.
- [bug-h34-elections-spoilt-in-turn.md](bug-h34-elections-spoilt-in-turn.md): when terms keep ending, each replica heeds one peer at a time.
- [bug-h36-last-commit-of-a-run-dropped.md](bug-h36-last-commit-of-a-run-dropped.md): a witness gave up reads that it had replayed and committed, when their server lost its disk.
- [bug-h37-dropped-before-it-was-confirmed.md](bug-h37-dropped-before-it-was-confirmed.md): a witness dropped its verified log at `retention`, though its confirmation still waited for a peer.
- [bug-h38-lag-outlasts-itself.md](bug-h38-lag-outlasts-itself.md): a client kept a witness's worst figure for its lag for 10 s after that had ended.
- [bug-h99-blamed-for-its-own-disk.md](bug-h99-blamed-for-its-own-disk.md): a challenge's time ran while it waited for its sender's disk.
- [bug-h100-two-answers-a-batch.md](bug-h100-two-answers-a-batch.md): a slow server needed a sync for every two challengers.
- [bug-h101-dropped-before-the-next-report.md](bug-h101-dropped-before-the-next-report.md): true reads were given up if a report was a little late.
- [bug-h102-reads-of-a-lost-stream.md](bug-h102-reads-of-a-lost-stream.md): open; a read whose log is lost is confirmed only if its key has not changed.
- [bug-h103-streams-that-a-witness-missed.md](bug-h103-streams-that-a-witness-missed.md): a witness that was down follows a replaced line through its restarts.
- [bug-h104-idle-client-hears-no-news.md](bug-h104-idle-client-hears-no-news.md): only a call made a client look for a newer charter everywhere.
- [bug-h105-displaced-stream-never-caught.md](bug-h105-displaced-stream-never-caught.md): a busy displaced process was not followed, and its reads were given up.
- [bug-h106-lost-write-of-a-recurring-value.md](bug-h106-lost-write-of-a-recurring-value.md): an import did not make up for a lost write of a recurring value.
- [bug-h107-reads-of-a-stream-that-a-stayer-never-saw.md](bug-h107-reads-of-a-stream-that-a-stayer-never-saw.md): open; true reads are given up if a leaver had restarted as planned, unseen by one stayer.
- [bug-h227-leaver-that-returns-late.md](bug-h227-leaver-that-returns-late.md): open; true histories are given up if their leader loses its seat and returns late.
- [bug-h255-dead-signers-reads-wait-for-a-round.md](bug-h255-dead-signers-reads-wait-for-a-round.md): the reads that a dead server had signed waited too long for the third replica's word.
- [bug-h280-holder-pins-a-leavers-copy.md](bug-h280-holder-pins-a-leavers-copy.md): open; one holder can keep a leaver from freeing its copy.
- [bug-h281-named-waiver-keeps-an-unstopped-holder.md](bug-h281-named-waiver-keeps-an-unstopped-holder.md): the named waiver kept the one holder that would not give way.
- [bug-h282-two-firms-change-keys-in-place.md](bug-h282-two-firms-change-keys-in-place.md): `amend` let several firms change their servers' keys in place at once.
- [bug-h283-nine-writers-with-one-key.md](bug-h283-nine-writers-with-one-key.md): open; over eight writers with one key close each other's sessions.
- [bug-h284-expired-bundles-void-fresh-reads.md](bug-h284-expired-bundles-void-fresh-reads.md): open in part; a bundle of receipts that expires can void a fresh read.
- [bug-h285-read-shown-after-it-was-shelved.md](bug-h285-read-shown-after-it-was-shelved.md): a read that was shown late still counted when its bundle was given up.
- [bug-h286-seatless-server-forgets-handovers.md](bug-h286-seatless-server-forgets-handovers.md): a server with no seat forgot handovers at every waiver.
- [bug-h290-held-txn-keeps-its-turn.md](bug-h290-held-txn-keeps-its-turn.md): a Txn that waited for confirmation held up plain ones on its key.
- [bug-h291-confirmed-txn-starves.md](bug-h291-confirmed-txn-starves.md): open; a confirmed Txn that compares the value does not apply on a busy key.
- [bug-h292-a-lie-fails-conditional-writes.md](bug-h292-a-lie-fails-conditional-writes.md): after any proof, conditional writes were refused.
- [bug-h256-reads-of-a-waived-signer.md](bug-h256-reads-of-a-waived-signer.md): true reads that a waived server had signed were given up.
- [bug-h270-third-replica-with-no-note.md](bug-h270-third-replica-with-no-note.md): open; they still are if the third replica was behind, or restarts.
- [bug-h241-suspected-leaver-that-keeps-talking.md](bug-h241-suspected-leaver-that-keeps-talking.md): a suspected leaver that kept talking held up its last receipts until it was evicted.
- [bug-h265-feigned-doubt-after-a-waiver.md](bug-h265-feigned-doubt-after-a-waiver.md): open; a leader that feigns a doubt after a waiver holds up `Confirm`.
- [bug-h112-replayed-reads-given-up.md](bug-h112-replayed-reads-given-up.md): an admission of loss cost reads that lacked only a signature.
- [bug-h113-steady-feed-hid-a-stall.md](bug-h113-steady-feed-hid-a-stall.md): a replay that was stuck asked for nothing while its feed kept coming.
- [bug-h145-a-witness-that-puts-a-client-off.md](bug-h145-a-witness-that-puts-a-client-off.md): a rogue witness kept an idle client from asking others for news.

**Limits of a promise, numbered by the promise (P)**

- [bug-p5-liar-hides-its-log.md](bug-p5-liar-hides-its-log.md): open, as no proof can exist; the liar ends suspected, or with an admission on its record.
- [bug-p10-audit-traffic-at-a-light-load.md](bug-p10-audit-traffic-at-a-light-load.md): open; with processors to spare, auditing adds more than is promised.
- [bug-p14-crash-while-another-is-down.md](bug-p14-crash-while-another-is-down.md): open, and why two replicas cannot serve after a crash while the third is down.
- [bug-p16-two-old-disks.md](bug-p16-two-old-disks.md): open, and why two old disks cannot always be noticed.
- [bug-p29-witness-that-confirms-nothing.md](bug-p29-witness-that-confirms-nothing.md): open, and why a client cannot do without a silent witness.

**Tests that hid things (T)**

- [bug-t1-attacks-that-returned-early.md](bug-t1-attacks-that-returned-early.md): they now demand each step, and read the data back.
- [bug-t2-tests-that-were-dropped.md](bug-t2-tests-that-were-dropped.md): the tests of a witness's restart and of a flooded batch are back.
- [bug-t3-the-simulators-excuses.md](bug-t3-the-simulators-excuses.md): a receipt is given up only for a cause, no proof excuses confirmed results, and leaders and audits must recover.
- [bug-t4-runs-that-the-simulator-lacked.md](bug-t4-runs-that-the-simulator-lacked.md): no honest server may erase the last copy of a write, in long runs in which seats come and go.
- [bug-t5-the-black-box-checks-allowances.md](bug-t5-the-black-box-checks-allowances.md): a lost disk may cost only reads, and rogues are judged while they are at work.
- [bug-t6-no-fork-undid-a-write.md](bug-t6-no-fork-undid-a-write.md): a rogue in the lab whose fork really undoes an acknowledged write.
- [bug-t7-snapshots-in-the-model.md](bug-t7-snapshots-in-the-model.md): the model loses a confirmed write without any part of the rule of descent, and none with it.
- [bug-t8-what-ci-left-out.md](bug-t8-what-ci-left-out.md): CI plays a part of the black-box check, seeks planted bugs, and takes nothing from the cache.
- [bug-t9-simulator-blames-the-waiver-for-the-last-copy.md](bug-t9-simulator-blames-the-waiver-for-the-last-copy.md): the oracle demanded an unconfirmed write that the waiver for a last copy must undo.

**Shared rules, and smaller mends**

- [limits-reviewed.md](limits-reviewed.md): which limits of the threat model were bugs, why the others stay, and where each figure was measured.
- [checks-before-publishing.md](checks-before-publishing.md): late waivers, and evictions of a needed copy, are refused before they spread.
- [crawling-witness.md](crawling-witness.md): it asks for the feed from before a checkpoint whose signature it lacks.
- [strays.md](strays.md): the rule behind A3, A4, A6 and A10: what a witness cannot check at once goes on its disk.
- [writes-across-a-waiver.md](writes-across-a-waiver.md): a client's write from before a waiver ended as unknown if a later one overtook it.
- [the-middle-clock.md](the-middle-clock.md): why one slow clock no longer backdates writes (K4, W2202).
- [the-unions-time.md](the-unions-time.md): what rests on clocks, and why the time runs by timers.
- [bug-w3300-first-back-after-an-outage.md](bug-w3300-first-back-after-an-outage.md): a server orders writes only while it is sure of the time (and H3301)
- [bug-w3565-an-empty-disk-hides-an-outage.md](bug-w3565-an-empty-disk-hides-an-outage.md): open in part: an empty disk has no record of the time
- [bug-h3580-an-upgrade-beside-unstarted-servers.md](bug-h3580-an-upgrade-beside-unstarted-servers.md): open: an upgrade needs most timekeepers
- [bug-h3581-drainers-stay-unsure.md](bug-h3581-drainers-stay-unsure.md): open: a rolling restart of servers that all drain stops writes.
- [bug-h3563-writes-wait-out-an-outage-again.md](bug-h3563-writes-wait-out-an-outage-again.md): idle survivors claimed a time that they had not used
- [bug-h3460-a-kept-leap-is-waited-out.md](bug-h3460-a-kept-leap-is-waited-out.md): open: writes wait out a leap that two servers have kept
- [bug-w3566-an-upgrade-beside-three-dead-servers.md](bug-w3566-an-upgrade-beside-three-dead-servers.md): no upgraded server became sure
- [bug-w3560-new-servers-take-the-time-back.md](bug-w3560-new-servers-take-the-time-back.md): draining servers hand on the time
- [bug-w3561-a-restart-among-older-servers.md](bug-w3561-a-restart-among-older-servers.md): an unsure server backdated older leaders
- [bug-w3380-a-leader-that-stayed-up.md](bug-w3380-a-leader-that-stayed-up.md): a leader fell back to the time of its followers' crash
- [bug-w2940-servers-disagree-on-the-time.md](bug-w2940-servers-disagree-on-the-time.md): a few clocks made the union's time (also H2941, W2942, L2943).
- [bug-h3040-a-time-that-not-all-members-have.md](bug-h3040-a-time-that-not-all-members-have.md): a restarted member lacked the others' time (also W3041, L3005, H3001).
- [bug-w3003-time-steps-back.md](bug-w3003-time-steps-back.md): the union's time stepped back when a right clock returned.
- [bug-w3043-h3045-several-wrong-clocks.md](bug-w3043-h3045-several-wrong-clocks.md): with no majority, two wrong clocks reordered writes.
- [bug-w1202-late-pings-set-clocks-back.md](bug-w1202-late-pings-set-clocks-back.md): a late ping acted as a wrong clock.
- [bug-l2009-pause-backdates-writes.md](bug-l2009-pause-backdates-writes.md): an old ping was taken for a slow clock.
