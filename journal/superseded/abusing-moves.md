# Abusing amendments and moves

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Partly superseded by [third-signature.md](third-signature.md) and [verify-then-act.md](verify-then-act.md): one firm can no longer make rival moves, and a stream's age and backing a snapshot are gone. The other mends stand, and what members do about two firms' rivals is now in `internal/dispute/conflicts.go`.

Amendments and moves were attacked by someone who had not written them, first as one firm and then as two. No attack gave
a proof against an honest server. Each row has a test that failed before its fix, in
`internal/server/usurping_test.go` unless it says otherwise.

| One firm could | Now | Commit |
|---|---|---|
| As leader, certify any move that its follower had ever consented to, and so keep a rival to its own replacement | Both stayers certify, and only what they have committed | c3f8b41 |
| Have any server in line fetch an invented root, which also took all its room for learning; as leaver, divert its successor for ever | Two matching invitations, a stayer as source, room by firm | c3f8b41 |
| Keep a draining seat by leading | It is deposed | c3f8b41 |
| Keep a revoked client writing, since a busy follower looks as if it were catching up | No acknowledgements for an old edition | c3f8b41 |
| When evicted, force messages into Raft by challenges | They are logged and refused | c3f8b41 |
| As a former holder, have a lie at a released position accepted on one witness's word, which may be its own firm's | Only holders' replies are accepted | c3f8b41 |
| As a former holder, push its successor's stream out of the witnesses' replays | Each server has its own share | c3f8b41 |
| Audit, and so learn keys, with a revoked client's key | Refused | c3f8b41 |
| Crash a witness with a checkpoint that names an unknown amendment (shown on the replica alone, in `replica/hostile_test.go`) | An error | c3f8b41 |
| As successor, keep a shard short for ever, by being ready for one stayer only or by flapping | Further successors are invited, and none is dropped | 6ca926f |
| Get all three replicas to discard their records, by proposing a waiver that only reorders them | They keep them | 6ca926f |

| Two firms could | Now | Commit |
|---|---|---|
| Make every member keep any number of moves | 1,024 between waivers | c3f8b41 |
| Get any server suspected for good, by seating it on one lineage of rosters and showing it another | A rival move excuses it | 75854bd |
| Hide all later moves from a member, since members compared only counts | They compare roster numbers too | 75854bd |

Two more were closed on reading alone, with no test: a former holder could stand as the third replica that backs a
snapshot, and a peer could queue a whole frame for each shard as a request for one. The tests also met two honest
faults. A shard that had been idle for longer than `retention` could never move (204754d), and a successor that got no
seat sent releases that spoilt their frames.

## A second attempt

The fixes were later attacked again, by reading, and by someone who had written neither them nor the moves. That found one more
abuse. If two of a shard's servers were drained, the one whose turn came second could keep its seat for ever: it withheld its consent to
the first move, and gave no ground for suspicion. A server that was to get a seat back could likewise hold up another's return. Seats that
are equally due now take turns, each as long as all before it, so that replicas whose clocks started apart still come to agree
(`TestLeaverCannotKeepItsSeatByStallingAnothersMove`). The wait for further successors no longer starts again when the turn passes.

The simulator found another (seed 1,004,034). A witness that had left its seat went on confirming a client's reports, and as the leader stayed, that
client never heard of the successor. The other witness's word on a stream's age now names the roster (`TestFormerWitnessCannotKeepAClientFromItsSuccessor`).

One nuisance is left. A successor that says by turns that it is ready and that it is not makes a leaver that leads hand over, and be
handed back, every few seconds. That was not tried.

## Rival moves

Two stayers can always sign two moves, so the question is what members do then. None of these was built but the last.

- **Follow the rival with the lower digest, or go back to the roster before both.** All members would agree. But two
  servers that left years ago could then take a shard back from three honest ones.
- **Keep every lineage as known, and follow the first.** Anyone could answer anything, but memory is unbounded; with a bound,
  members keep different lineages again.
- **Make a rival a third kind of proof.** An honest stayer that loses its disk can certify twice.
- **Follow the first, and excuse silence once a rival is seen** (chosen; `internal/witness/rivals.go`). The split lasts
  until a waiver, and [the threat model](../../docs/threat-model.md) says so. We first stopped delivering the shard's
  challenges at all, which would have let old keys stall an honest shard's audits.

## A successor that hears only one stayer

In simulator seed 3,749, as it then was, the first in line for an exposed server's seat ignored one stayer's firm. That stayer passed it over. The other got
answers and went on inviting it, so the shard would have been short for ten minutes. A firewall between two honest firms would do the same.

The second stayer cannot tell a successor that does not hear the first from a first stayer that does not invite, hoping for a friend further down the line.

- **Invite the next in line sooner.** Every honest move of a large shard would then start several copies.
- **Relay the invitation, and then the audit.** That would tell the two apart, but is a protocol of its own.
- **Follow the other stayer, for a shunned seat only** (chosen; the only one built). The successor says when it lacks a second invitation. A rogue stayer gains the choice only
  where the shard has had a second rogue or an eviction, and there a quick refill matters most. A successor that lies about it still costs ten minutes.

At first such a successor was dropped from the list. A review found that it could then keep the seat empty for ever: it told one stayer at a time, the rest of the line truly had no second
invitation from the other, and an empty list restarted the ten minutes. It now stays invited, and the next is invited as well.
