# An oracle without excuses, and a rogue without a script

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Partly superseded by [receipts-after-moves.md](receipts-after-moves.md) and [third-signature.md](third-signature.md): two faults that this leaves open are mended there: `Confirm` after a snapshot, and rival moves when an arbiter is replaced. The oracle and the rogue stand.

## The problem

Tens of thousands of seeds had passed, and yet one firm could erase a shard and stay trusted. The simulator could not see that, for two reasons.

- **Its oracle judged conduct, not outcomes.** It read the rogue's disk, and called a lie whatever the reference would not have logged. Several
  correct runs, shown to different members, were no lie to it. It skipped the history of every shard that was lied on, and about half of its
  runs ended in one of some twenty excuses, each added when a seed had failed.
- **Its rogues did only what we had thought of.** Each was a script, written by those who wrote the defence.

## The options

| For the oracle | |
|---|---|
| Teach the old one each new attack | It would again know only the attacks that we know |
| Judge what clients were told, whatever the rogue did | Chosen. It needs nothing of the protocol, so it also outlasts a redesign |

| For the rogue | |
|---|---|
| More scripts | They stay, in two seeds of ten, but they find nothing new |
| Random bytes | They end at the first signature check |
| Several unmodified processes under one key (Bano et al., *Twins: BFT Systems Made Robust*, 2021) | Chosen. All that it says is well formed and signed, and most of it is a correct run |

## What is demanded

Once every fault has ended, a client writes to each shard and then reads every key that was ever written. The rogue may go on meanwhile. Given one rogue
firm, no lost honest disk and no waiver:

1. The joint history of all clients is linearizable, or within 60 s an honest member holds a proof against that firm which the verifier accepts.
2. No client accepts a value that nobody wrote.
3. No write that passed `Confirm` is lost.
4. Two honest replicas that hold their vouchers serve again within 60 s, unless a committed move has parted one.

In every run, no proof exists against an honest server, and in the end every honest member trusts every honest server. The simulator also demands that proofs
and the charter reach everyone, that seats move when they should, that `Confirm` returns where nobody cheats and, in a few runs, that old history is dropped.

`internal/lab/sim/damage.go` has all that is conceded beyond that, and it goes by the faults that were dealt. A seat has failed if it is a rogue's, has
lost its disk, or was taken by a waiver. With two failed seats, other than two empty disks, an operation that has not passed `Confirm` counts as one of
unknown outcome, until the shard is whole again. With three, every operation does. Where a shard may wait, the firms sign the amendment, and then it must serve.
Where there is a rogue, `grace` outlasts the faults, so that honest replicas do meet within it.

The old oracle also looked inside: at what a witness had heeded, at the releases under a truncation, at when access rules were enacted, and at each receipt's
verdicts. Those checks went with it, and are left to the packages' own tests.

## The rogue

It plays a random trick every second or so, from a list that each seed draws anew.

- It starts processes from a present, a past or an empty disk, and pauses or stops them. It copies a running one with its memory, by replaying all that it was given, which forks its streams.
- It shows each member any of them or none. It divides the union in two for a few rounds, with a twin on each side.
- It withholds, ignores or delays any set of types of frame, and may keep frames until their process is shown.
- It alters any field of any frame, found by reflection, and signs the result. It does the same inside its own log.
- As a witness and a client, it challenges, releases, and repeats or alters what it was sent.

The first version changed its routing only once a trick. In 4,000 seeds it found no split brain and no erased write without a lost disk or a second rogue.
Dividing the union in quick rounds, and keeping frames, made the difference.

## What it found in the first design

At 77ae562, whose protocol is that of f721e62, on 8 cores of a 32-core AMD EPYC virtual machine:

    go run ./cmd/ledgerwatch-lab sim --seeds 1200

This took 45 s, or 0.29 s of processor time a seed, and 48 seeds broke a promise. The 600 seeds with one unscripted rogue and no lost disk gave 2 split
brains, 4 other histories that are not linearizable, 3 erased writes, and 18 shards that did not serve again. In these seeds no proof came of it:

| Seed | Harm | The rogue's means |
|---:|---|---|
| 2322 | A split brain: two writes acknowledged at one revision | Unmodified processes, and withholding. It signed nothing false |
| 202, 804 | The same | Twins, and a tampered process; 202 also forged frames |
| 986, 1166 | A write that had passed `Confirm` is gone | Twins, and a few forged frames |
| 1236 | An honest server never returns from handling one frame | |
| 1450 | A split brain | No rogue: two disks were wiped, and the shard went on |

A seed repeats on one commit only: `go run ./cmd/ledgerwatch-lab sim --seed 2322` tells that run's story.

## What it found in the second design

Its first 4,000 seeds found no proof against an honest server, no invented value and no anomaly without a proof. But 90 did not recover.

| Symptom | The rule that failed |
|---|---|
| An honest parcel could not be decoded | Its receiver bounded the feeds, and its sender did not |
| A shard waited, and its status blamed the honest peer | A join grant waits for the third replica's stream, so it is that replica which is awaited |
| Two honest replicas ignored each other for ever | Being heeded again only paused the ignoring. The peer was elected, ignored at once, and blamed for the next term |
| A leader that answered only relays held a client to one call a second | Relays went by a timer. They now go as fast as their receipts come, which is still slow |
| `Confirm` waited until `grace` after a lost disk | A witness went on expecting what the server had admitted losing |

The oracle was wrong once. It did not count a successor that had yet to get the records as a seat without them, and so demanded writes that were on no
honest holder's disk. From a move until its successor is level, a shard has two copies.

At 647be7d, seeds 1 to 3,000 took 0.27 s of processor time each. One failed: in seed 1127 a rogue stayer does not certify a committed move, which takes an
amendment, but the shard had already answered its probe, and so the simulated firms never stepped in.

A review then put back a demand of the old oracle's, that every honest replica catches up, and we ran seeds 1 to 20,000. None broke claims 1 to 3 or framed a server.
At 3aecf96, 15 failed otherwise, as did one of 480 seeds with larger unions:

| Symptom | The rule that failed |
|---|---|
| A replica stayed behind (12 seeds) | A leader may leave a follower out by a correct run. The other follower now takes over, and each leader has its own time before it is deposed |
| A seat moved 57 times in a minute | A rogue came home and left again at once. Each return now waits longer |
| Reading back took over a minute | A leader answered only relays, of which four could be under way. Now sixteen small ones can |
| `Confirm` waited for ever after a waiver | A witness kept waiting to commit points of the log that was given up |
| The oracle itself crashed | It asked a server that had not started |

At 5983134 one seed failed: a witness kept challenging a server that had left its seat on an old disk. Giving that stream up broke seed 7,287 at da28614, where the server came back and went on with it.
At a0675fd all 20,000 pass.

## Rival moves

Tests by hand had found that one rogue can bring about two moves from one roster ([third-signature.md](third-signature.md)). The simulator never had. That takes a fork, a partition
longer than `absence` that nothing crosses, and a spare server on each side, all at once, and it drew each of those on its own.

| Option | Seeds of 40 with rival moves, before the third signature |
|---|---:|
| A long partition that deals the spare servers evenly, with the rogue forking across it if it has a seat there | 6 |
| The same, aimed at a shard of the rogue's, which keeps its good standing until then and rests meanwhile. Chosen | 19 |

Seeds that end in 6 now begin so, and the rogue then goes back to its tricks. The oracle demands that no two honest members, clients included, ever hold different moves from one roster.
In 20,000 seeds the honest replicas committed the marks of rival moves 1,056 times.

We also read two concessions against the promises, and narrowed both.

- **Ten minutes for each rogue to delay a move.** The threat model allows that, and none of the four claims is about moves. But it was granted for any rogue anywhere. It now goes only to one that is invited before any honest server.
- **Any loss, with two failed seats and a successor that lacks the records.** That went too far, since the design lets a lost disk and a rogue undo only what is not confirmed. It now takes a waiver, or two rogue firms.

The first sweep of 20,000 seeds, and a trial before it, found these. Each has a test now.

| Symptom | The rule that failed | Mended at |
|---|---|---|
| A fork was never proven | A witness that had left said that an old position was gone. The other took that to mean that it would report no more, and dropped its record | 8d8dee0 |
| A shard started again empty, and lost confirmed writes | Only floors kept a successor from being elected. A proof waived the rogue's, and the other stayer was wiped. The wider concession had hidden this | dd717b7 |
| One lost disk stopped a shard | A server that came back as a successor still said that it had lost data | dd717b7 |
| A refill never ended | A put that was cut from the log left its value beside the delete that took its place, and the receiver refused the pair | 822fadb |
| Thirty elections a minute, for ever | A successor told only the leaver that it was ready. That passed the lead on, and was handed it back | e04640e |

The oracle was wrong twice. It demanded a move of a shard that may wait, if a rogue helped it to serve meanwhile. And it did not know that a move now waits while both its leaver and its arbiter
are rogues. In both cases the firms now step in, and the shard must then heal. We had also let some of the new seeds wait for an hour's `retention` to pass, and they ran out of real time.

**Still open.** A second sweep, with those mends, had 13 other failures, and the oracle excuses none of them.

| Seeds | Symptom |
|--:|---|
| 5 | Rival moves, after the firms drained or evicted the arbiter during the partition. The threat model states that limit |
| 1 | A fork is not proven, after the firms evicted an honest replica that had seen one branch |
| 3 | `Confirm` waits for ever after a waiver. The witness fetches the same segment again and again |
| 2 | After lost disks, a server never drops its first segment |
| 2 | With a rogue in a seat, a replica stays behind, or waits for a grant and names the wrong peer |

The first sweep also had two seeds in which an old disk, after several losses, showed a good one to be old. The shard waited, and the oracle did not know why.

We then had the arbiter crash in three of ten such partitions, so that the two sides often meet with no move made. Seeds 1 to 5,000 then found two more faults.

- **A shard did not serve again after a proof.** A follower had restarted, and held what its leader lacked. It would give that up only after an election, and below its floor it could call none. It now gives way at once.
- **`Confirm` passed for a write that was erased (2 seeds). That broke claim 3.** An honest leader of one branch later installed the other branch's snapshot over what it had committed, within one stream.
  Its witness took the later commits of that stream to cover its earlier replies. Now a commit that follows a snapshot vouches for no reply before it.

### Planted bugs

`planted_test.go` takes out one rule at a time, and runs seeds until a promise breaks that the same seed keeps without the plant:

    LEDGERWATCH_PLANTS=1 go test -timeout 2h -run PlantedBugs ./internal/lab/sim

At 5983134, 33 of its 34 plants were noticed, most within 500 seeds and the slowest at seed 4,390. A stayer that needs no mark was not, in 10,000 seeds.
The shortest way to harm is for both stayers to lose their disks before the successor has heard from them, and faults that were aimed at a move had struck one server at a time.
Now both stayers may forget it at once, and a rogue among them goes back to a past disk. The other way, by a fork and a skip, is still left to the model (`AdoptsWithoutMark`).

| Plant | Seeds that notice it |
|---|---|
| `stayer-needs-no-mark`, now taken out of both places that enforce it | 3 of 5,000 |
| `move-needs-no-third-signature` | About 80 of 2,000 |
| `any-successor-approves` | 46 of 1,000 |
| `leaver-approves-a-rival` | 1 of 2,000 in one build, and none in another. The arbiter must be away, and the rogue must let just the right frame cross |
| `nuisance-is-not-ignored` | None of 10,000, once other changes had shifted the seeds. A rogue's random choice of frames to ignore seldom spares Raft and hits both kinds of request. Seeds that end in 4 now try just that after the storm, and seed 564 notices it |

At cfbdce3, with that last change, 35 of 37 plants were noticed. For the other two the rogue lacked a trick, and got one.

- `leaver-approves-a-rival`: while a server is down, requests for a move's approval now cross the rogue's partition.
- `stream-continues-from-anywhere`: unmodified processes cannot profit by it, since floors stop what it lets through. It takes an invented checkpoint that claims another history, which is the rogue `invented-line`.

At eb1180e both are noticed within 10,000 seeds.

## The last five seeds

At 1e2288a five of the first 20,000 seeds failed. None gave a wrong answer, lost a confirmed write or convicted an honest server. All had two faults at once or more, and it was tempting to concede them.
Each is mended in the server instead, with a test that fails without the mend.

| Seeds | What happened | The rule now |
|---|---|---|
| 11458, 14518, 16788 | A shard lost every copy and started again, and so did its stream numbers. One replica then went back to a disk from before that, and showed the other a higher number. That made a good disk seem old, and the shard waited. | A disk that lacks a move which its server certified is old, and its witness binds its peers no more than an empty disk's would |
| 8078 | A replica was rolled back, and its rogue peer stayed out of its reach. So it kept its old disk, and added to a log that nobody could follow or release. | It gives the disk up once the honest peer's log shows both others beyond it |
| 15326 | Two seats were due to go home. The first one's home server was a rogue that never got ready, and the second waited for its turn. | The successors of all the most urgent seats are invited together, and whichever is ready moves |

The next sweep, at 5b007fc, had one failure. In seed 12441 a rogue took its seat home and left again six times in a minute, because each pause between its returns was long enough to be forgiven.
Such returns are now remembered four times as long, and one that ends at once counts twice.

A sweep at d881e14 had two. In seed 10196 a replica gave up its branch of a fork for a leader that it knew to be evicted, which then never refilled it; the waiver that followed **lost confirmed writes**. A log is now given up only for a leader that is
there to refill it. An eviction that comes a moment later can still do this. The mend for that is to keep the old log where a waiver can name it, which we have not built. In seed 8297 `status` named only the honest peer, though the silent one's grant was out of date.

For the first row we weighed two other rules. Numbering an empty disk's streams by the clock would hide a real loss, since a higher blank opening supersedes all before it. And demanding all three grants for a shard's first start does nothing
if the rogue gives its own. The rule that we chose needs a move. Without one the shard still waits for a waiver, which takes three lost disks and then an old one.
