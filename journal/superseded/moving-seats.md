# Moving seats without a master

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Partly superseded by [third-signature.md](third-signature.md) and [verify-then-act.md](verify-then-act.md): a move now takes a third signature, a successor fetches only the records before it is seated, and two replicas no longer make a third rebuild.

**Problem.** An exposed or dead server's shards ran on two replicas for ever, and after one restart on none. The
simulator counted those runs under "shard waits". Seats had to move by themselves, and yet an auditor with only the
founding charter had to be able to judge what the new holder signs.

**Who decides.** These were weighed on paper; only the last was built (58bac48).

| Option | Why not |
|---|---|
| Every move is an amendment | Six firms would have to sign at night, for each dead server. |
| Raft's own configuration changes, with learners | The reference rebuilds Raft at each checkpoint from three fixed seats, and vouchers, feeds and witnesses all index by seat. A fourth member changes all of them. A change proposed around a rebuild also turns silently into an empty entry. |
| The two that stay sign a certificate, outside the log | No order. Each replica can be talked into dropping another, and a write committed with the leaver just after the signing is on one disk only. |
| The leader proposes the move in the log, unsigned | Any prompt is allowed at any time, so a rogue leader would evict honest witnesses until a friend was seated. |
| **Both consent, the log orders it, both certify** | Chosen. |

**What made it small.** To the other two, a new holder is the old seat come back with an empty disk, and vouchers already
make that safe. So Raft never hears of it. Messages name a roster's number and count only under that roster, which is
all that keeps a rolled-back replica and the old holder from electing each other (`TestOldRosterCannotBeRevived`).
The successor learns outside Raft, by the same snapshot fetch, and audits both logs before it is seated. Otherwise the
shard would be a replica short for as long as an hour's log takes to replay.

**The mark.** Our first plan certified as soon as the move was committed. But writes that the leaver helped to commit
could then be on one stayer only, and a single lost disk would lose them. Now the leader adds an entry that the leaver
is never sent, and certifies once the other stayer has committed that.

**The leaver does not quit.** At first it fell silent once it knew of its move. But it can be elected while the entry
is uncommitted, and commit it with one stayer. The other then followed it for ever; and if the first lost its disk, its
floor was on the leaver alone. Now only the stayers part from it, each once it is at its floor ([simulator.md](simulator.md)).

**A move is no waiver.** It needs a commit, so a shard that waits for an absent server's voucher cannot move that
server's seat. That is on purpose: the absent disk may hold the only copy of a write.

**The charter in a replay.** The reference reads the charter only as its own stream names it: a logged *edition*, with
the amendments' hash and the roster. A verifier that lacks it convicts nobody. Access rules take effect through the Raft
log, so all three replicas refuse the same writes, and a leader that will not enact them is deposed. Evidence files carry
their shard's moves, 140 bytes or so each. They do not carry amendments, which would have made every receipt kilobytes.

**A proof waives a voucher**, but a proof can be megabytes and cannot be logged. So it takes the word of both other
seats. One seat's word alone would let a rogue skip vouchers with a clean replay.

**Rebuilding** a replica that differs is the same discard that a leaver does, with its floor kept. Two must agree
against it, or three different replicas would all discard.

**Wrong guesses.** A review found that one firm could abuse the first version (c3f8b41 closes these):

- One stayer's certificate was enough, so a rogue could certify a move that had never been committed.
- A successor fetched on one replica's invitation, and moves had no bound.
- Clients accepted a former holder's replies.

Chaos with a short absence found that a server which had audited a stream from outside kept no prints, and so could
never confirm those receipts once seated (934c06d). The harness shared one charter between members, which hid that each
learns of a move at its own time; its rogues also healed themselves by the new rebuild, and had to be made stubborn.
