# A move takes a third signature

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

## The problem

Two of a shard's three replicas could move the third's seat. Two such pairs may have only the rogue in common. So a rogue that forked during a partition could join each
honest replica in replacing the other, and members then disagreed for good on who held the shard.

Three rounds of attack in a row found harm through such *rival moves* ([verify-then-act.md](verify-then-act.md)): both sides confirmed writes, both honest replicas gave up
their logs, a witness that had left confirmed for the losing side. Each time we added a rule for what to do once rivals exist, and each time the next round found a case between the rules.

## Options

| Option | What became of it |
|---|---|
| Let rivals exist, and confirm nothing until a third party has stored the move | Built, and last seen at 03a5866. A move never waited. But both sides went on serving after the proof, each leaver had to guess whether the other had left too, and every such case needed a waiver. |
| Most of the outside witnesses sign each move | Dropped on paper. It would survive a dead arbiter, but each must promise before the move is complete, and promises that are split two and two, with one server dead, block both moves. |
| The arbiter is a fourth seat, without data, which only a move can change | Dropped on paper. It would need no waiting when an arbiter is replaced. But draining a server would take a second kind of move for each shard that it is the arbiter of. |
| **The leaver or one fixed server of a fourth firm signs last** | Chosen. |

This is the usual quorum against one liar: three of four, so that any two quorums share an honest member. The third server signs only a move that has both other signatures, and
stores it first. So it never holds a promise that is not a whole move, and there is nothing to time out or take back.

The wait for approval before `Confirm` went, and so did the leaver's guess. What to do about rivals that two rogue firms make is still in `dispute/conflicts.go`, since nobody honest may stay suspected.

## What we got wrong on the way

- **We meant the successor to approve when the leaver is proven guilty,** as both stayers are then honest. But an honest replica that had certified one move could give up its log after that proof, forget the move,
  and certify another. The rogue would then approve its own removal, and take the first move to the arbiter. Now a replica that has certified a move keeps its log. The model shows that this rule is needed, and with it the successor may approve after all.
- **The arbiter was the first outside witness.** Adding a server can change that, and after a move it is the absent server that has just left. Now it changes only when an amendment takes it out of service, and the shard's home servers come last.

## What it costs

A move takes one more round trip and 65 more bytes. While the leaver and the arbiter are both down, the shard serves on two copies and does not heal. Before, it healed and confirmed nothing.

## When the arbiter is replaced

If the firms drain or evict an arbiter that is cut off, the old one and the new one can each approve a move. We first wrote that down as a limit, since it takes an amendment, a rogue and a long partition
at once. Then the simulator learnt to fork across long partitions, and met it in 4 such runs of 1,700. The oracle would have needed an excuse.

| Option | What became of it |
|---|---|
| The old arbiter hands over | Not enough alone. One that is evicted is usually dead, so its shards would never get another. |
| The stayers name the arbiter, and change it only once they have seen all three know the amendment | Dropped on paper. It is Raft's joint consensus over again, with state on disk for each shard, and a rogue leaver can block it. |
| The new arbiter waits for `grace` | Safe, since the promises already suppose that honest servers meet within that time. But at 7429eeb it left a seat unmoved in 35 seeds of 20,000. |
| **Whichever of the first and the last comes sooner** | Chosen. Handing over needs no state: the old arbiter passes the move on in place of approving it. Since [H201](bug-h201-handover-moves-no-seat.md) its word to both stayers will do too. |

The price is that, for a day after a dead arbiter is evicted, the seat of another dead server in one of its shards moves only by a waiver. The simulator's firms now sign one in that case. What such a shard may confirm is in [doubts.md](doubts.md).
