# The simulator

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Partly superseded by [oracle.md](oracle.md): all that this says of judging and of excuses has gone, and its findings are of the first design. The simulator itself stands.

## The problem

P3 and P4 are about every order in which crashes, lost disks and lies can meet. Tests on real processes try a few
orders a minute and repeat none. So the servers, witnesses and clients take time, chance and their disk as arguments,
and `internal/lab/sim` runs a whole union of them in one goroutine, from a seed, in real frames.

    go run ./cmd/ledgerwatch-lab sim --seeds 10000          # a summary, and the seeds that failed
    go run ./cmd/ledgerwatch-lab sim --seed 186 --frames    # one run, frame by frame

A run has 4 to 8 firms, 1 to 4 shards and 10 to 35 s of faults. Two seeds in five are honest, two have a rogue firm
and one has two. Then everything is healed, and the promises must come true within 60 s and stay true for twice the
patience. A seed repeats on one commit only, since any change to what is sent moves everything after it.

## Who judges

The members cannot be asked whether they did well, so the simulator keeps its own books.

- **Lies.** We could have believed the rogue when it says that it struck, but a lie that dies unsent needs no proof,
  and a rogue's own bug would go unseen. Instead an oracle reads the rogue's disk, runs the unmodified reference over
  the inputs there, and compares the result with every signed entry that an honest member was given.
- **Receipts** are followed on the wire, from the reply to each witness's verdict. The client's own count would not do:
  it also falls when a receipt expires.
- **Truncation** is read off the disks and compared with the releases that were delivered.
- **P1 and P2** go to Porcupine, for every shard on which no lie was accepted, after a read of every key ever written.
  A refused write counts as unknown if the network repeated it or its refusal, or if a rogue could have kept it.

Retention is either a few seconds or an hour. The short one truncates; the long one leaves no excuse for lateness.

## What it found

No run of the real code has given a proof against an honest server, a lost write or a stale read. All of these stop
progress, auditing or truncation, most of them for ever.

| symptom | cause | mended in |
|---|---|---|
| No leader ever again, with one disk lost (4 of the first 300 seeds) | A floor named an uncommitted entry that only the lost disk held. See [vouchers.md](vouchers.md). | 5855d39 |
| Receipts never confirmed after a return to a backup | An old segment that did not reach the audited chain was fetched again, not followed | d2b76db |
| The same, after two returns | One handover was remembered per stream, and two children undid each other | 760600e |
| A witness 35 s behind after a plain restart | Old segments' senders were compared again, so two tracks fetched each other's past | 74ef7bd |
| Endless challenges | A server that had admitted a loss went back to a later backup, and had the log after all | 5a1f3b1 |
| Owed replies not settled in a minute | They were pursued one at a time | c06e5ce |
| A log never truncated | A stream that could no longer be founded was never released | afc8bd1 |
| The same | A challenge standing over a lost tail held back what was kept | 2937c2d |
| Two honest leaders in one term, after a double vote | Each answered the other's rounds | 2937c2d |
| Receipts never confirmed | A report was judged by the founding of its first position | 76ce5f6 |
| The same, under steady load | New receipts kept joining a sighting, which is confirmed whole or not at all | 7adc07a |
| Every write refused as busy | A failed hand-over was ticked for a fixed time, too short for the ten ticks that end it | 3cde99c |
| An election every second or two | Two replicas that suspect each other for good kept deposing each other | 3cde99c |
| Honest replicas that bar each other, or refuse each other's snapshot | Founding by agreement needs a leader, and a leader needs founding. It came back in four forms. | 2937c2d, 7adc07a, d83005f, 479f6e5 |

## 10,000 seeds

The first full run, at 85b0ab4, had nine runs that broke a promise, all of them progress, and all by the last row above
(seeds 1148, 1568, 4066, 4174, 4744, 6100, 7288, 9613 and 9884). 479f6e5 mends that.

At 0971749, on a busy 32-core AMD EPYC virtual machine: 10 min, and 183 min of processor time, for 118 simulated hours,
9.0 million answered operations, 73,208 crashes and 18,517 lost disks. **No run broke a promise** outside the limits
below. 6,118 liars were proven and 194 left under a standing challenge. The slowest recovery took 39 s.

Where a promise has a limit, the run is counted rather than passed in silence:

| runs | limit |
|---:|---|
| 614 (sum of five kinds) | An honest server lost its disk and stays suspected, as no witness bears out a lost reply. A witness was a rogue in 290, had lost its disk too in 151, had crashed in 112, missed frames in 44, and in 17 both stayed up. |
| 5 | The same, for a later reply that rests on a lost handover |
| 18 | A lie is unproven: it was no false reply, and an admission of loss settles it |
| 3 | A lie is unproven: the receipt's retention ended first |
| 3 | A fork is unproven: the one replica that saw the other side lost its disk |
| 3,118 | A receipt is unconfirmed: a retention of seconds ended during the faults or the recovery |
| 511, 68 | A receipt is unconfirmed: a challenge stands over a lost disk; its shard waits |
| 842 | A shard waits: two of its replicas are exposed or do not answer |
| 95, 96, 36 | A shard waits under R14: for a rogue's voucher; for a floor that only a rogue holds; one rogue for another |
| 1 | A shard waits: a false message misled a replica |
| 81 | History is kept: two rogue firms leave a stream one honest witness |

The first row was a bug: a witness acknowledged messages while its replay was stuck. [lost-logs.md](lost-logs.md) has the
cure, and the counts since. The second row went with it.

## Amendments and moves

From seed 1,000,000 on the firms drain, evict, add and rotate members, set access rules and waive vouchers in the midst
of the other faults. Servers stop gracefully, and lose their seats after 2 or 4 s away. Faults are aimed at the moment
when a move is committed or certified; one puts a stayer back on an old disk and leaves it alone with the old holder. In
half of the runs the firms also reseat a shard that still waits, and close a challenge that still stands.

    go run ./cmd/ledgerwatch-lab sim --seed 1000000 --seeds 1000

Four promises are new. Every seat that should move does, if those that stay and some successor are honest. No two honest
servers hold different rosters under one number. Everyone ends with the same charter. An operation that is called after
its shard has enacted a rule against it is never answered, and counts as refused if its outcome is unknown.

| symptom | cause | mended in |
|---|---|---|
| No leader ever again, with no disk lost (2 of the first 171 seeds) | The leaver was elected, committed its own move and fell silent. A stayer went on following it. | 4adfc9e |
| The same, with one disk lost | The stayer that committed with it lost its disk, and its floor was on the leaver alone | 4adfc9e |
| An honest server suspected for good after a lost disk | The follower that could bear out its reply had left the shard, was not asked, and would not have answered | d325ae8 |
| A frame of releases thrown away whole | A server that had only learnt the shard released its stream | d325ae8 |
| Servers with an old charter, or without a proof | Nobody gossips to a retired server, and one with no seat hears no pings | 0a147ea |
| A client that suspects an evicted server for good | It was idle, and so never heard that the server had left | 3f5e331 |
| One witness's word taken for two | It had changed seats, and was handed the other seat's receipts | 86b76fc |
| A draining rogue keeps its seat | A lower seat was draining too, and that move waited for the rogue's log | 15ce9b7 |
| An election every 4 s | A draining seat 0 handed over, and was handed back | 34dbd52 |
| A former holder's log never truncated (seed 1,005,303, the only one of 1,200 more to fail) | One resident withheld its release, the server itself had become the outside witness, and its successor was not asked | b42fef6 |
| A client that keeps an old roster, and gives up every receipt (seed 1,001,922 at f310bc8) | It knew both witnesses as evicted and the leader stayed, so nothing made it ask for their successors | `Session.prune` |

Our first cure for the silent leaver was a message that told the stayer to forget it. The second row showed that to be
beside the point: the leaver has to be able to lead. The model agrees (`leaver-quits` in `model/` at f721e62),
and finds five other planted faults in the move, but none in the rule as it now is. Two more faults were found by reading,
and no seed has shown them: a replica that slept through a waiver kept the history which that gave up, and a waiver that
reorders seats forgot to whom an entry had been acknowledged (4adfc9e).

At 45b7823, on a busy 32-core AMD EPYC virtual machine, seeds 1 to 1,500 and 1,003,000 to 1,004,499 broke no promise
outside the limits below. The second range had 3,093 moves, 1,057 aimed faults and 4,234 changes to the charter. Its
slowest recovery took 52 s, which includes 20 s before the firms step in. At b42fef6, 400 seeds from 2,001 and 900 from
1,007,000 broke none either.

| runs from 1 | from 1,003,000 | limit |
|---:|---:|---|
| 584 | 767 | A receipt is confirmed from one seat only: its client knew the other's holder as exposed or evicted |
| | 148, 2 | An eviction ends an audit: a receipt is unconfirmed; a lie is unproven |
| | 21 | Writes are lost by a waiver that kept fewer than two sound replicas |
| 56 | 86 | A shard waits: two of its replicas are exposed, are evicted or do not answer |
| 0 | 11 | A shard waits: a stayer was lost while another seat was being vacated |
| 14, 19 | 26, 3 | A shard waits: for the voucher of a server that is not exposed and does not answer; for a floor that only an absent one holds |
| 27 | 19 | An honest server lost its disk and stays suspected |

**A proof that waives a voucher can lose a write.** Seeds 1,000,368 and 1,000,480, as they then were, broke P1. A write was
on a rogue and on one honest replica; the rogue was exposed for a lie on another shard; the honest one lost its disk, and
needed only the third's voucher. The shard used to wait here, and now carries on without the write. That is two failures
of three and the rule is as intended, so it is a limit, counted only when a replica that lost its disk did skip a voucher.
In return no shard may now wait for an exposed server's voucher.

Other checks were changed after seeds failed on them. A replica may log that it rebuilds, but only on a shard that is
beyond P1; before, that was an error anywhere. A move counts as made once a second server knows it, since its certifier
can lose it. Nobody owes an answer to a revoked client's audit, nor is an evicted server's trust looked at while it has a seat.

A review found each of these changes to follow a real limit, but three excuses wider than their reasons:

- Any skipped voucher passed for one that a proof had waived. With a plant that always skips one, 150 seeds showed no lost
  write: nine were excused, and four runs broke only progress. The server must now be exposed, and ten break P1.
- A risky waiver excused its shard's whole run, and even a search that timed out. Now the history up to it must be
  linearizable, with no rebuild, differing root or forbidden answer.
- A revoked client could hold a false admission of loss unnoticed. Now only its suspicions are passed over.

With those narrowed, 400 seeds from 1, and 600 each from 1,000,000 and 1,003,000, broke no promise.

Six plants in the new code were each noticed by seed 1,000,135. Two were not, in 538 and 615 seeds, and are not kept:
the leaver that quits, and certifying without the mark. The model finds both, and the first has a test of its own.

## Narrowing what was left

| The excuse | What it now takes |
|---|---|
| A shard waits for a floor that only an absent server holds | The absent server's log reaches a floor that neither other's does. A rogue's replica is read off its disk, and so is a voucher that it lacks. |
| A risky waiver may lose writes | The answers given under each waiver are linearizable among themselves, with earlier writes of unknown outcome (`eras.go`). No forbidden answer is excused. Differing roots and rebuilds after it still are. |
| An evicted server's files | None. It is checked like any honest member while it runs, and for false admissions whenever it ends. |
| A receipt is confirmed from one seat | One witness did confirm it, and its client knows the other as shunned. A verdict from one that it shuns does not count. |
| A receipt's retention ended | A witness told its client that it was released, or `grace` ended. |
| An honest server stays suspected, as the follower lost its disk too | Neither had recovered before the other's loss. |

A new demand is that no server stays *recovering* whose shards are in honest hands.

That brought out two faults in [testimonies](testimony.md), which were new; two shards that stood still for good, of the same cause;
and a [former witness](abusing-moves.md#a-second-attempt) that kept a client from its successor. All are mended. Five cases, which were given excuses after
seeds failed on them, are limits, and are now counted under their own names:

- Both of a receipt's witnesses are shunned, and its client still waits for their successors; or those came after `grace`.
- A rogue held one seat, and did not confirm, until it was too late.
- A rogue with an empty disk floods the leader with challenges, so that its own audit starves and it acknowledges nothing, and the third is shunned.
- A replica needs a snapshot that nobody can back, after it and the leader lost their disks with no recovery between.

The first check of eras failed three seeds wrongly: an earlier conditional write could not be placed, as no later answer showed the revision that it expected.

Just before dfd4934, on a busy 32-core AMD EPYC virtual machine, 1,000 seeds from 1 and 2,000 from 1,003,000 broke no promise. An honest server stayed
suspected in 9 of the 2,000, each time with a rogue or an evicted server as the follower that had acknowledged.

### A review of those changes

Someone who wrote none of them compared each with the checks at 5d3a0fe. None hides a breach of P1 to P4, and the threat model now states
all five limits. But two excuse something that the old checks demanded, and three were wider than their reasons until b442d04.

| The change | Against the old checks | Verdict |
|---|---|---|
| Both witnesses are shunned, and the client waits | Stricter: one exposed or evicted holder was enough | Stands. It asks only that the client still holds some receipt, not that one. |
| Their successors came after `grace` | Stricter, likewise | Stands. |
| A rogue held a seat until it was too late | **Weaker**, if the rogue is only suspected | The old demand was wrong: silence moves no seat, and R9 and R15 promise nothing after `retention`. But any rogue that had ever held the seat would do. Now it must have held it for all of the receipt's retention, or be exposed or evicted. |
| A flooding rogue starves its own audit | Covered, if it had lost its disk | It now must have. Two of the three replicas are then faulty. |
| A snapshot that nobody can back | **Weaker**, if the replica bars the one that offers it, or is not below its floor | The old demand was wrong: all three replicas have failed, and taking the snapshot would let a rogue pass on invented records. The absent one must now really be the third. |
| An earlier conditional write loses its condition | Stricter: that is only in eras after a rupture, which were not checked at all | Stands. |

The review first cut the third down to what the old checks excused, and seed 1,001,568 failed, as it was just before `charter/turns.go`. A silent
rogue had kept its seat for 22 s of a 12 s retention. The other witness had confirmed the receipt, and the successor was handed it too late.

Nor did reading find a way for a testimony to bear out a stale or invented reply, or to found an invented stream. A witness believes only its own
signature, on what it had audited or pledged in a founded stream, and a founding names a hash and so all before it. Whoever keeps a testimony can only withhold it.

**One seed failed, and was given no excuse.** At b442d04, seeds 1 to 1,000 broke no promise, and of 1,500 from 1,001,000 one did: 1,002,344, which fails
at 01e43ce too. One stayer suspects the first successor, a rogue, and invites the second. The other was never asked to try that challenge, and invites the first.
So a draining server keeps its seat past the 60 s that the simulator allows, while the shard serves. By the code they agree after ten minutes, when the
next in line is invited too. Following the other's choice would let a rogue pick its witness. Since 6eed13a the first hands over the challenge, and the other
tries it for itself. That seed and the 399 around it then passed.

## Planted bugs

`planted_test.go` lists substitutions in the source. Each is built with `go build -overlay` and run until a seed breaks
the promise that the bug is about, and that seed must pass without it.

    LEDGERWATCH_PLANTS=1 go test -v -timeout 2h -run Planted ./internal/lab/sim

| plant | noticed by seed | | plant | noticed by seed |
|---|---:|---|---|---:|
| no quorum round | 71 | | challenge may reverse its range | 5 |
| no floor | 49 | | challenge may be badly signed | 65 |
| writes apply twice | 16 | | loss settles without a word | 398 |
| witness skips comparison | 24 | | one firm releases | 2 |
| witness confirms any report | 19 | | one firm answers with two releases | 324 |
| witness bears out anything | 398 | | nobody stands in | 87 |
| client drops receipts | 12 | | proofs do not spread | 13 |
| verifier accepts an unsigned tail | 28 | | | |

That is at 85b0ab4, but for the loss, which is at 6da4a30 with the stricter check below. Since seeds drift, eight of the
real bugs are kept as plants too. Six were noticed again, by seed 841 at the latest. The two that stop truncation were not,
in the 75 and 130 s that we gave them, so nothing yet shows that their return would be seen.

## What we got wrong

- The first plants showed two holes in the simulator. Nothing noticed a missing quorum round, because a leader that is
  cut off soon fails a write and steps down; hence the fault that maroons it with a client that only reads. And a loss
  that settles without a word passed, because we took a witness's private suspicion for a standing challenge. It now
  takes a file.
- Any breach used to count as noticing a plant, and one was "noticed" by way of an unrelated real bug.
- An excuse that was too wide hid the deadlock of barred replicas as a wait under R14. No shard may now wait for a floor
  while one honest replica bars another.
- Some first failures were the checks' own. A receipt is dated from its sending, not from the arrival of a frame that
  strayed for 15 s. Receipts may expire while the union recovers, so each client reads again afterwards, and those
  receipts have no excuse. A shard that waits refuses without end, so only its first 20 s of refusals are followed. The
  waits of one rogue for another, the fork that one replica saw, and the reply that rests on a lost handover were
  breaches until we had read them and found them to be limits.
- Independent reviews found three excuses too wide, and each is now narrower. Any lost reply that nobody bore out was
  excused; now the observer records who acknowledged it, and every one of them must be a rogue or have lost that very
  acknowledgement from its disk. A lie in a late receipt was excused outright; now not if a witness that is still
  running was handed it in time. A shard escaped the linearizability check even if only a rogue client accepted a lie;
  now only that operation's outcome counts as unknown.
- The first of those at first counted an acknowledgement that left after the reply, which releases nothing and pledges
  nothing. Two seeds in 1,132 failed on that alone, and it now counts only those that left before.
- The replica's own random test also had an excuse widened, in bcd4f0d: it allows a stop when some floor is out of
  everyone's reach, not only when all three are below theirs. Since 6da4a30 a second disk must really have been lost early.

## What it does not try

The transport, Pebble, the client's files and the loop in `server.Run` are replaced, so their bugs are for the tests on
real processes. Values are a few bytes. The rogues mutate outputs, not the positions at which they sign; those attacks
are in [choosing-a-position.md](choosing-a-position.md).

## Four excuses, held to their causes

A second review found two excuses that still passed what the test had failed before they were added. A third, of 6961c0b and 856c14a,
found two more. It found the eras of those commits no laxer than the threat model: revisions must rise within one, so an earlier era's
write cannot explain a stale read. 2335ad8 and 390193b narrowed all four, and no seed failed for that.

| The excuse | It passed | It now takes |
|---|---|---|
| A rogue held a seat until it was too late | A rogue that was seated late, or any that was exposed or evicted | One rogue in that very seat, from the receipt to the end of its retention |
| A snapshot that nobody can back | Any two lost disks that had ever overlapped | The replica is below its floor and bars no honest one. The other's last loss was a return to a backup, it holds no testimony of this one's, and neither has recovered since. |
| A follower lost its disk too | An overlap that was over before the reply | An overlap after it |
| Only an absent server holds a floor | A replica that bars an honest one, since 6961c0b | It bars none |

No run has used the first two since, so nothing shows that they are wide enough.

Seeds drifted as the audit changed, and six then failed. None was given an excuse.

| Seed | What happened | Now |
|---|---|---|
| 1,001,893 at 5b5c0da | One witness was evicted and the other a silent rogue. No seat could move, so nobody compared the receipts. | An outside witness stands in (53801f1). It costs that one a replay of the retained log, so it waits for twice `patience` of silence. |
| 1,004,274 at 53801f1 | A server came back to a seat with no records, and the third was exposed. It could not found the leader, whose handover it had once audited and since released. | It takes that on trust, as any other successor would (8548666) |
| 1,001,391 at d89a1f5 | A follower went back to a history that a waiver had given up, and was never rebuilt. The other follower had no cause to hail it, so it compared itself with nobody. | It goes by the incarnation that pings (2e0d31a). b13b69d adds a test, which fails without that. |
| 1,001,123 at d89a1f5 | A liar was rightly left under a standing challenge, but the simulator had not noted its strike, whose batch was sealed after its next order | The books are mended (7c673d2) |
| 1,001,140 at 8548666 | Conflicting rosters | The check was wrong, and is replaced (2fc2e3a) |
| 1,000,015 at 06c9e73 | A forked message was not proven | The same (2ea5c5e) |

The last two were left failing until someone else had repeated them, and had also found the check at fault. Both seeds have since drifted, so each new check was tried at the old commit.

- In the first a leader certified a move, and lost its disk 0.4 ms later, before any frame had told of it. The other stayer was then exposed, which waived its
  voucher. So the committed move was lost, as the threat model allows, and the shard went on to make another. No two members ever held different rosters: the
  observer compared the second with one that it had read from the dead process's memory. Now a move gives way to another only if its one process ended before
  that batch was synced, which is when frames leave, and no other process knew it. Taking no note of a move until the sync would have been simpler, but would miss a
  conflict with a running server, and take away the faults that are aimed at that moment. The seed runs frame for frame as before up to the second move, counts one
  that was replaced, and keeps every promise to the end. No plant was about this promise, so there is a new one, which seed 1,000,124 notices.
- In the second the message reached a server 20 ms after it had started on an empty disk. That did not yet know of its seat, and dropped it. The oracle counted
  whatever was delivered as accepted, while the threat model promises a proof for what a member has acted on. Now it leaves out a message only if its receiver runs no
  replica of that shard and by its own charter has never had a seat there, and counts it after all if a replica is ever given it. The seed runs as before until the
  promises hold after the healing. With the plant *witness skips comparison*, the old checks and the new fail the same 30 of 200 seeds from 1,000,000 in the same words,
  six of them for a lie that a server accepted. Another plant, a replica that acts on messages without comparing them itself, was not noticed in three minutes of seeds
  from 1, and is not kept. We guess that its witnesses compare them, as they find them in its log.

With both, 200 seeds from 1 and 600 from 1,001,000 broke no promise. None replaced a move, and 206 messages were left out.

At 7c673d2, on a busy 32-core AMD EPYC virtual machine, seeds 1 to 600 and 1,500 from 1,001,000 broke no promise. The slowest recovery took 32 s.

A test on real processes was wrong too. `TestSeenToFailWithoutQuorumRound` shows that the check of histories can fail, but it healed its partition as soon as the other
side had served. Once, on a loaded machine, that was about 60 ms after the election, and there was no stale read to find. Since bd24571 the partition lasts until the client inside has
had an answer to a read that began after a put outside was acknowledged. The verdict that it demands is the same.

## The changed checks, reviewed

Someone who wrote none of them read every change to a fault test or a checker from e8a0f41 to a77f024. No seed, fault schedule or time limit of the simulator changed.

| The change | The finding | What was done |
|---|---|---|
| Four excuses (2335ad8, 390193b) | Only stricter. The wait for a floor is still wider than the threat model's words, as it was before: any earlier loss of either other disk will do, an old backup too. | |
| A strike sealed after the next order (7c673d2) | The old books were wrong. But a strike widens an excuse, and this one was noted even if its process died first. | It is noted when its batch is sealed |
| Conflicting rosters (2fc2e3a) | The old check was wrong. But a move could count as never having left one process, though a rogue had it first. | It must be unknown to the rogues too |
| A message dropped unread (2ea5c5e) | The old check was wrong, and the new one as strict | |
| `TestSeenToFailWithoutQuorumRound` (bd24571) | Its partition lasts longer, but the wait does not look at the answer, and the verdict is the same | |
| `TestOnlyTheChallengedStreamIsReplayed` (d45155a) | What the old one tested is gone. The new one ignored the outcome. | It demands that too |
| `TestInventedStreamIsNotFoundedByBeingReleased` (2e1e2c0) | **Laxer**: see below | Tightened |

Seeds 1,001,123 and 1,001,140 fail at their old commits with the old checks, and pass there with the tightened ones. With those on 3af65aa, 300 seeds from 1 and 300 from 1,001,000 broke no promise.

The plant that went unnoticed was not kept, so two forms of it ran on seeds 1 to 300, with the old oracle and the new. If a replica takes any message to match its
audit, both fail the same 10 seeds in the same words. If it compares a message but acts on it even when its witness says not to, **neither notices**. That gap is not new, and is open.

The test of a released invention, as 3f9476b wrote it, still fails where the witness has just restarted: nothing false is founded or read, but the shard has no leader. 2e1e2c0 says that
its cases stayed as they were. In fact that one now also drops requests to spell messages out, and the workload without that was no longer asked for a read. The old demand did go
beyond the promises, since the threat model already let a rogue put a floor out of reach. But it names a remedy, so the case now has the firms unseat the rogue by a waiver, and then demands the true value.

## Four more seeds, and a second review

| Seed | What happened | Now |
|---|---|---|
| 965 at 4063920, 1,000,505 at 3ed9f19 | A lie was never proven, as its witness restarted before comparing it | [waiting.md](waiting.md) |
| 1,001,809 at 4063920 | A witness on an old disk could never found its leader's stream | [stamps.md](stamps.md#saying-that-a-stream-was-founded) |
| 882 at 23cad3c | An honest server stayed suspected, as a testimony had expired | [testimony.md](testimony.md#what-we-had-missed) |

Someone who wrote none of 2da5add to d5b5fdc attacked those commits. Each file above tells of a hole in the mend or beside it, and [catching-up.md](catching-up.md#what-it-cost) of a fourth.
The three tests that came with the mends fail with their features taken out. The longer keeping of a testimony, the early invitation, the fetching by a shunned witness and two conditions on a
stamp's word had no test, and now have.

| The change to a test | The finding | What was done |
|---|---|---|
| `TestEveryStreamGetsItsTurnToAskForStamps`, from 7 streams to 11 (5021692) | As strict. With turns taken out, 7 fails under the old window of 4 and 11 under the new of 8. From 2da5add until then it could not fail. | It fails if the window outgrows it again |
| `TestSilenceCostsOthersNoSegment` removed (2da5add) | Nothing is lost. `TestSilentServerIsLeftToItsSendChallenge` fails if an audit is spread in place of a send challenge, or is not put off. But nothing failed if send challenges were spread for ever. | `TestAuditChallengeSpreadsOnceItsServerAnswersAnything` |

At fb20e25, on a busy 32-core AMD EPYC virtual machine, seeds 1 to 1,500 and 2,000 from 1,000,000 broke no promise. The slowest recovery took 37 s.
