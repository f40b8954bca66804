# Journal

The journal has one file for each design decision and each bug. An entry gives the problem, the options with their numbers, and what we got wrong.
You do not need it to use, run or audit the store.

| Where | What is there |
|---|---|
| This folder | The decisions behind today's code, listed below by subject |
| [bugs/](bugs/README.md) | The bugs of today's design. Most are mended, and the manual lists [those that are open](../docs/known-issues.md) |
| [superseded/](superseded/README.md) | Decisions and bugs of code that has gone, and how the first two designs failed |

The third line of each entry marks it as *current*, *partly superseded* or *superseded*. Apart from that mark, an entry says what we believed when we wrote it, in the words of its day.
A figure is measured unless it is marked as arithmetic. The *intended load*, or *peak*, is 190,000 operations a second on 240 servers and 2,000 shards.

## Read these first

Read [the concepts](../docs/concepts.md), and then these entries in order. They explain today's design. The rest is for looking things up.

1. [third-design.md](third-design.md): why all three members of a shard sign every result, and what that costs.
2. [closing.md](closing.md): the one way in which a shard's members change.
3. [who-is-replaced.md](who-is-replaced.md): how the council chooses which member to replace, and why plainer policies hang.
4. [council.md](council.md): a consensus library, kept off the data path.
5. [proofs-from-signed-roots.md](proofs-from-signed-roots.md): proofs that need nothing from the accused.
6. [revisions-by-timers.md](revisions-by-timers.md): one order of revisions across shards, whatever the wall clocks say.
7. [direct-reads.md](direct-reads.md): gets that add no entry to the ledger.
8. [the-deciding-shard.md](the-deciding-shard.md): transactions under a coordinator that nobody trusts.
9. [claims.md](claims.md): one signed statement for listings, watches and exports.
10. [disasters-in-the-third-design.md](disasters-in-the-third-design.md) and [the-archive.md](the-archive.md): going on after lost disks or a lost council.
11. [the-budget-of-a-call.md](the-budget-of-a-call.md): what a call costs, against the limits of the hardware.
12. [one-scheduler.md](one-scheduler.md): how a server shares its time when it is overloaded.

## Accountability

- [proofs-from-signed-roots.md](proofs-from-signed-roots.md): the third design's proofs, three ways in which they could have framed a server, and what they leave to challenges.
- [audits-from-outside.md](audits-from-outside.md): who may replay a ledger without holding it, and what paces spot checks.
- [old-attacks.md](old-attacks.md): what became of each earlier attack, and of each L, W and A bug, in the third design.
- [bounds-on-work.md](bounds-on-work.md): the tests that a member can defend and prove whatever it must, and that no frame stops it.
- [witnessing.md](witnessing.md): how proofs are built and spread, what a challenge may demand, and the guards of a resumed machine.
- [reference-checkpoints.md](reference-checkpoints.md): the rule for checkpoints that keeps a proof small.
- [no-state-frames-a-server.md](no-state-frames-a-server.md): four invariants in place of a list of false states, and the test that fails without each (A1542).
- [what-an-auditor-trusts.md](what-an-auditor-trusts.md): what left the auditor's packages, and why the product is no shorter.

## Shards, epochs and servers

- [third-design.md](third-design.md): why all three members sign every result, and what that costs.
- [closing.md](closing.md): what the rule for closing an epoch left to decide.
- [council.md](council.md): why the council runs one short CometBFT chain for each term, and the traps of that library.
- [who-is-replaced.md](who-is-replaced.md): the policy, and what goes wrong without each of its rules.
- [waits-for-a-peer.md](waits-for-a-peer.md): every timer that a peer can reset, and how two members get out of a deadlock.
- [one-rogue-firm.md](one-rogue-firm.md): a verdict on each lead and limit that concerns proofs or the council.
- [a-random-rogue.md](a-random-rogue.md): the simulator's rogue that draws its habits, and which stalls it finds.
- [reference-sessions.md](reference-sessions.md): sessions that are never forgotten, and who can test a guess through an idempotency key.
- [driving-the-third-design.md](driving-the-third-design.md): pings that pass every queue, a server started twice, and what batching gains and costs.
- [at-most-once.md](at-most-once.md): sessions for signed writes. *Partly superseded.*
- [connections.md](connections.md): the transport. *Partly superseded.*

## Time

- [gets-as-the-time-lapses.md](gets-as-the-time-lapses.md): why writers give up before the time lapses, so that gets go on once the whole council has died.
- [the-start-of-time.md](the-start-of-time.md): how the councillors' time gets above the revisions that they know nothing of.
- [expiry-by-age.md](expiry-by-age.md): why things expire by the members' timers, and how two receipts prove that time has passed.
- [revisions-by-timers.md](revisions-by-timers.md): councillors keep the time, and others know it as an interval.
- [servers-by-intervals.md](servers-by-intervals.md): what a server does with a time above its own, or with none.

## Transactions

- [transactions-on-a-shard.md](transactions-on-a-shard.md): where locks and balances lie, how shards end and forget transactions, and four wrong turns. *Partly superseded.*
- [coordinator.md](coordinator.md): the order in which a transaction takes its shards, and what a payment costs. *Partly superseded.*
- [payments-rounds.md](payments-rounds.md): a profile of payments, when they take a fourth round, and why the gate opens no faster.
- [ending-abandoned-transactions.md](ending-abandoned-transactions.md): one participant gathers the votes, and a server bounds its errands.
- [gets-take-no-locks.md](gets-take-no-locks.md): how a get of a busy account is fresh without a lock.
- [balanced-books-and-consents.md](balanced-books-and-consents.md): how the shards keep a total, and how several firms sign one transaction.
- [one-way-to-wait.md](one-way-to-wait.md): how transactions queue for locks and give way, and why the first rule thrashed.
- [contended-shards-in-turn.md](contended-shards-in-turn.md): where a busy key's time went when payments collapsed, and why rivals now take their shards in one order.
- [what-a-payment-costs.md](what-a-payment-costs.md): what tags, smaller steps and outcomes that wait gain, and why the cost is not halved.
- [a-payments-cost-again.md](a-payments-cost-again.md): why more payments failed than at 63a61d31, and why batches collapsed.
- [what-limits-batches.md](what-limits-batches.md): why eight accounts take about 20,000 payments a second, and what rules 6 cost them.
- [three-firms-sign-what-is-only-read.md](three-firms-sign-what-is-only-read.md): why a snapshot needs three claims, and what the check of books, consents and batches found.
- [adds-wait-in-runs.md](adds-wait-in-runs.md): how an account takes payments while another's shard is stopped.
- [batches-of-payments.md](batches-of-payments.md): many payments in one transaction, each with its own outcome and receipt.
- [the-deciding-shard.md](the-deciding-shard.md): why one named shard decides each transaction, and why the others still keep its outcome.
- [faster-payments.md](faster-payments.md): the roofline of a payment, three rounds or four, and why its p99 is still missed.
- [verdicts-on-payments.md](verdicts-on-payments.md): which known limits and leads on payments were mended, refuted or left.
- [what-stops-a-repeat.md](what-stops-a-repeat.md): the marks of rules 6, a request's one identity, and when "not paid" may be said.
- [what-a-restore-leaves-of-a-transaction.md](what-a-restore-leaves-of-a-transaction.md): why every participant keeps the idempotency record, and why no transaction is too old for `torn`.

## Reads, listings and watches

- [history.md](history.md): versions that outlive the logs, and the writes that a fork discards. *Partly superseded.*
- [range-claims.md](range-claims.md): exports from ranges that two members sign, and an import that only creates. *Partly superseded.*
- [claims.md](claims.md): one kind of claim for old reads, listings, watches and exports, and the proof of a false one.
- [watch-ticks.md](watch-ticks.md): shards tick only for a watcher that has a change to give, and what eight watchers cost. *Partly superseded.*
- [cheaper-claims.md](cheaper-claims.md): rows read in groups, and one walk for all watchers.
- [late-watchers.md](late-watchers.md): why a watcher that was late never gained, and how far it asks now.
- [idle-shards-sleep.md](idle-shards-sleep.md): idle shards make one entry a minute, and one watermark settles thousands for a reader.
- [idle-servers.md](idle-servers.md): all servers tick and ping at the same moments, and what an idle one costs.
- [many-keys.md](many-keys.md): pages among three million keys, old versions and deleted keys, and eight gateways watching.
- [sharing-watches.md](sharing-watches.md): a gateway's watchers share one subscription, and a slow one has no queue.
- [direct-reads.md](direct-reads.md): gets that each member answers by itself, and a fork that the design had missed. *Partly superseded.*
- [dated-gets.md](dated-gets.md): why a get goes through the ledger again, what else was weighed, and what it costs.
- [asking-again.md](asking-again.md): direct reads of keys that keep changing, and a shorter way that the model refused.

## Storage

- [trie-shape.md](trie-shape.md): fanout, leaf size and the distance between roots. *Partly superseded.*
- [store-of-copies.md](store-of-copies.md): a ledger with gaps, records that are stored only when final, and a fill that edits a draft.
- [own-log.md](own-log.md): a log of our own, so that bytes reach the disk once. *Partly superseded.*
- [overwriting-the-log.md](overwriting-the-log.md): zeros and recycled files halve a sync, and how recovery still finds the end.
- [eighty-minutes.md](eighty-minutes.md): running for longer than the retention, and which files to collect. *Partly superseded.*
- [reading-ahead.md](reading-ahead.md): data larger than memory, and how a server goes on while its disk reads.
- [beyond-memory.md](beyond-memory.md): reading ahead, caches, and the space and time that storage takes. *Partly superseded.*
- [what-grows-with-the-data.md](what-grows-with-the-data.md): descriptors, an idle server's garbage, the scrubber's pass, and an import's memory.
- [a-shard-at-its-real-size.md](a-shard-at-its-real-size.md): two million records in one shard, where a refill's time goes, and a format that we did not build. *Partly superseded.*
- [exports-in-parts.md](exports-in-parts.md): how an export outlasts the window with no hold, what limits its speed, and a whole server under faults.
- [hints-and-annexes.md](hints-and-annexes.md): format 4, its figures beside format 3 and Pebble, and why its targets conflict.
- [deleted-keys-and-earlier-versions.md](deleted-keys-and-earlier-versions.md): listings leap over deleted keys, and an export's pages bring their histories.
- [what-has-expired.md](what-has-expired.md): the state says what has expired, and whose word counts where it cannot.

## The charter and upgrades

- [upgrades.md](upgrades.md): switching the rules of a running union, and changing its firms. *Partly superseded.*
- [the-upgrade-to-rules-5.md](the-upgrade-to-rules-5.md): why shards stand still before the switch, what going back needs, and what the first rehearsals found.
- [deleting-old-service.md](deleting-old-service.md): what went with service under rules 1 to 4, and what must stay for their data.
- [sites.md](sites.md): keeping a shard's copies in three buildings, and adding a field to the charter.
- [placement.md](placement.md): which servers hold a shard. *Partly superseded.*
- [scatter.md](scatter.md): few peers against many. *Partly superseded.*
- [successor-charter.md](successor-charter.md): the third design's charter, and why a successor union's file continues its predecessor's.
- [amendments.md](amendments.md): changing members, keys and homes without a master. *Partly superseded.*
- [amending-through-the-council.md](amending-through-the-council.md): a signed amendment stays pending until `charter publish` has it certified.
- [replacing-every-member.md](replacing-every-member.md): every server and councillor is replaced under payments, a watch and exports, also on narrow links.

## Disasters

- [disasters-in-the-third-design.md](disasters-in-the-third-design.md): ranking disks by their receipts, successors, and approving an amendment with no file passed round.
- [leases.md](leases.md): why members hold a lease from five councillors of eight, and what a `recover` with a base waits for.
- [salvage.md](salvage.md): a late disk's writes go into a file, and why the copy still waits for others to hold the shard (L3323, H462).
- [verdicts-on-recovery.md](verdicts-on-recovery.md): what became of each known loss and lead of recovery and disks.
- [what-salvage-may-repeat.md](what-salvage-may-repeat.md): traces and marks keep salvage from undoing anything newer.
- [the-archive.md](the-archive.md): a file a second, how any receipt proves a version and shows no other, and `revert`.
- [one-recovery.md](one-recovery.md): a model of fencing a shard before a final decision, why that was not built, and what was taken from it.
- [restoring-from-archives.md](restoring-from-archives.md): which restores count against an archive, the span in doubt, and what real processes and a thousand sequences found.
- [one-rule-for-disks.md](one-rule-for-disks.md): why the servers that a `recover` names ask every server, and judge by the commands' rule.
- [origins-of-a-successors-bases.md](origins-of-a-successors-bases.md): How `adopt` knows that a base has a disk's writes.
- [sequences-of-disasters.md](sequences-of-disasters.md): Sequences of disasters, played from a seed.
- [asking-about-restores.md](asking-about-restores.md): a succession asks which restore took effect.

## Gateways and clients

- [a-clearing-day-at-63a61d31.md](a-clearing-day-at-63a61d31.md): what a member firm could not do, what we built for that, and five needs that are still unmet.
- [rights-for-each-caller.md](rights-for-each-caller.md): where a gateway checks its policy, and why its access log drops no line.
- [fences.md](fences.md): why a delete of a range needed a new rule, and why that is a fence and not a lock.
- [renewals-without-versions.md](renewals-without-versions.md): why a renewal only stamps its lease, and how other gateways learn of it.
- [etcd-leases.md](etcd-leases.md): why a lease is a record that gateways end by their own timers, and why a value's salt names it. *Partly superseded.*
- [stalls-and-lost-links.md](stalls-and-lost-links.md): name servers, pipes, disks and links that stopped a gateway, and how callers get to another.
- [gateway.md](gateway.md): etcd's API and HTTP. *Partly superseded.*
- [keeping-receipts.md](keeping-receipts.md): receipts and confirmation for every caller. *Partly superseded.*
- [through-gateways.md](through-gateways.md): the main job beside etcd, and why shorter batches do not pay.
- [cheaper-doors.md](cheaper-doors.md): a fast lane for HTTP, and the main job beside etcd under rules 5.
- [losing-a-gateway.md](losing-a-gateway.md): a pulse for etcd's Go client, letting calls go, and hasty gets in nginx.
- [grpc-server.md](grpc-server.md): grpc-go nearly doubles what a gateway costs, so our own server learnt streams.
- [cheaper-calls.md](cheaper-calls.md): what a plain call costs a gateway at each door, and the union beside etcd.
- [gateways-leads.md](gateways-leads.md): a verdict on each lead and small fault of gateways and commands, and what a gateway cannot see.
- [a-gateways-signatures.md](a-gateways-signatures.md): what a dated get costs a gateway among many servers, why one shard is slower, and a loss under overload that did not repeat.
- [gateway-pipeline.md](gateway-pipeline.md): a gateway that overlaps its work; each tuning trick on and off; grpc-go again. *Partly superseded.*
- [gateway-cost.md](gateway-cost.md): where a gateway's processor time goes. *Partly superseded.*
- [sending-again.md](sending-again.md): when the third design's client sends a call again, what it does under overload, and what a call costs. *Partly superseded.*
- [console.md](console.md): the console, polling, metrics and the OpenAPI file. *Partly superseded.*
- [ignored-headers.md](ignored-headers.md): a wish for confirmation is met or refused, and so is a part of a value. *Partly superseded.*
- [exact-text-and-sums.md](exact-text-and-sums.md): malformed text is refused, and the verifier adds up the books.

## Speed

- [thin-shards.md](thin-shards.md): what a call costs among 2,000 shards, and what each saving gains.
- [where-the-peak-goes.md](where-the-peak-goes.md): the budget of a call, what makes the tail and the refusals, and eleven things that did not pay.
- [what-the-mends-cost-the-peak.md](what-the-mends-cost-the-peak.md): the peak beside ead48d02, in turns.
- [the-budget-of-a-call.md](the-budget-of-a-call.md): 240 servers with a core each, a call against its limits, and trials that halved it or failed.
- [the-deciding-goroutine.md](the-deciding-goroutine.md): what the fifth rules cost, by cause, and what runs for over a millisecond.
- [the-last-builds-figures.md](the-last-builds-figures.md): every run behind the page on performance, beside 63a61d31 and etcd.
- [measuring-afresh.md](measuring-afresh.md): earlier runs for that page; the peak's tail rises when the device stalls.
- [the-peaks-tail.md](the-peaks-tail.md): what a server writes, pacing the index, and a witness that walked too far.
- [attacks-on-the-servers-speed-work.md](attacks-on-the-servers-speed-work.md): pacing stalled no write, and a starved union stays down with or without the new ticks.
- [what-rules-4-cost.md](what-rules-4-cost.md): a light load, before and after the fixes since 13fd760d.
- [comparisons.md](comparisons.md): measuring against etcd, and against no accountability. *Partly superseded.*
- [thin-rounds.md](thin-rounds.md): what a round and a packet cost a server that has few calls.
- [rounds.md](rounds.md): busy processes work in rounds that begin by the wall clock.
- [where-the-time-goes.md](where-the-time-goes.md): the full shape beside a bare probe, phase by phase, and what stands in the way.
- [the-full-shape-with-dated-gets.md](the-full-shape-with-dated-gets.md): the same table once every get takes the ordered path, and the rounds that suit a network.
- [speed-with-dated-gets.md](speed-with-dated-gets.md): every run behind the manual's figures for one machine, beside ead48d02, and what stands in the way.
- [failures-with-dated-gets.md](failures-with-dated-gets.md): every run of failures and overload on one machine, beside ead48d02.
- [beyond-memory-and-exports.md](beyond-memory-and-exports.md): the single runs with data larger than memory, and exports beside 63a61d31.
- [the-peaks-device.md](the-peaks-device.md): where a typical and a slow write spend their time, a slow sync that made the next slower, and short rounds for light loads. *Partly superseded.*
- [what-storage-costs.md](what-storage-costs.md): what is written for a dated get, a stall that is the host's, and caches that lost what had been read ahead.
- [a-call-in-parts.md](a-call-in-parts.md): where a call's time goes, the small savings, and why vouches stay one for each entry.
- [what-a-dated-get-costs.md](what-a-dated-get-costs.md): a server's time once every get takes the ordered path, five percent that went, and why the rest is cache misses.
- [own-backlog.md](own-backlog.md): the batch interval follows a process's own wait for a processor.
- [the-peak-under-rules-5.md](the-peak-under-rules-5.md): the full peak in turns with 63a61d31, and what each later change gained there.
- [batch-interval.md](batch-interval.md): idle processors buy latency, and a crowded machine batches. *Partly superseded.*
- [one-thread.md](one-thread.md): a whole batch on one thread, following a surge, and the evidence for each tuning trick. *Partly superseded.*
- [beats.md](beats.md): reading all connections at once, and not as frames come. *Partly superseded.*

## Overload and failover

- [replacing-a-slow-member.md](replacing-a-slow-member.md): which waits took seconds among 240 servers, and four mends that were tried there.
- [when-all-are-slow.md](when-all-are-slow.md): why nobody loses a seat for stalls while those are common.
- [slow-machines.md](slow-machines.md): counting a server's stalls; and two stalls of the union's time.
- [verdicts-on-settling.md](verdicts-on-settling.md): what is left of mass failures and slow returns; the peak's time-outs.
- [settling.md](settling.md): what a mass failure leaves to do; three firms, and a thousand servers.
- [checks-under-load.md](checks-under-load.md): late checks made more checks; one queue in the client, and shards that go home at once.
- [going-home.md](going-home.md): H1260 to H1264; a returning server sets the pace of its shards, and windows lend each other room. *Partly superseded.*
- [steps-of-a-change.md](steps-of-a-change.md): what a change of epoch and a firm's return wait for, and H1500, in which a slow machine cost the wrong server its seat.
- [failover-under-load.md](failover-under-load.md): statuses, small fetches and a trickle of epochs made a failover feed on itself.
- [one-window.md](one-window.md): one rule for how much clients and leaders have under way, and for fair shares.
- [one-bound.md](one-bound.md): a bound on the sum of a client's windows, the trials that failed, and which older controllers are still needed. *Partly superseded.*
- [whose-lateness.md](whose-lateness.md): a client compares a delay with its other answers before it acts; each older controller's trial, and verdicts on suspicions about clients.
- [overload-is-demand.md](overload-is-demand.md): an overload is told by demand, and no longer by refusals; stalls need no excuses.
- [one-scheduler.md](one-scheduler.md): one scheduler in each server, credit in replies, and scarce processors in the simulator.
- [refusing-at-once.md](refusing-at-once.md): H1286; one rule for which calls may wait, at a shard and in a client that is short of processor time.
- [overload.md](overload.md): refusing early, fair shares, and keeping the audit level. *Partly superseded.*
- [small-asks.md](small-asks.md): the work that no firm's share covered, and how it is bounded now. *Partly superseded.*
- [failures-on-four-cores.md](failures-on-four-cores.md): the figures for restarts, a slow server, a lost disk and a long run, and what is still short.
- [failures-at-the-peak.md](failures-at-the-peak.md): a firm's death and an overload on 32 cores, and a rogue for an hour.

## Checking and measuring

- [third-simulator.md](third-simulator.md): an oracle that reads every frame, what it found, and how it finds each planted bug.
- [model-of-epochs.md](model-of-epochs.md): the model of the third design, and three faults that it found in recovery.
- [changed-fault-tests.md](changed-fault-tests.md): which fault tests became weaker with rules 5, and what was put back.
- [verdicts.md](verdicts.md): each promise on real processes under rules 5, what the check found, and what it has not judged.
- [levelling-off.md](levelling-off.md): memory and disks over 100 minutes of a steady load.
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
- [tests-that-fail-by-chance.md](tests-that-fail-by-chance.md): what tests of real unions took for granted, and how that was found.
- [tests-on-two-cores.md](tests-on-two-cores.md): why `go test ./...` plays only some simulated seeds, and CI all.
- [payments-from-outside.md](payments-from-outside.md): how the check judges payments, snapshots and watches, and what the lab cannot play.
- [deploying.md](deploying.md): trying the systemd units and the dashboard, and what is still untried. *Partly superseded.*
- [no-fix-arguments.md](no-fix-arguments.md): which arguments that no fix is possible stood a review, and which did not.
- [four-tests-that-were-eased.md](four-tests-that-were-eased.md): what was restored of K33, K39, K42 and K43, and why the rest cannot be.
- [documents-that-disagreed.md](documents-that-disagreed.md): how each of fifteen disagreements was settled.
- [what-disks-keep.md](what-disks-keep.md): the simulator judges what disks keep and free, on narrow links.
- [deals.md](deals.md): how the simulator and the check from outside judge every kind of transaction.
- [a-starved-relay.md](a-starved-relay.md): why an overload of payments still fails on four cores, and what full servers serve.
- [doors-and-shares.md](doors-and-shares.md): which transactions a client refuses, and when servers hold a firm's flood back.
