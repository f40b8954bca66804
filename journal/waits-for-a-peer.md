# Waits for a peer

> **Current.**

A server gives up on a peer when some wait has run out. Three bugs let a rogue restart such a wait for ever: [by pings](bugs/bug-fresh-pings-stop-shards.md), [by consents](bugs/bug-ghost-consents-block-a-failover.md) and [by old receipts](bugs/bug-stale-votes-keep-a-lock.md).

**The rule.** Nothing that a peer can repeat restarts a wait for it. A wait counts from when this server began it, or from the shard's last progress.
The one exception is a peer's first return during the wait. `standing.isLate` applies that to every ground, by `policy.Peer.WaitsFrom`.

## Every timer of a shard that a frame resets

This list was made by reading packages `member` and `policy`. The waits of a restore, the council's and the client's are not in it.

| The wait | What reset it | Now |
|---|---|---|
| Every wait that ends in a complaint | Any member's ping after a silence or a closed connection, or as a new process | **Changed.** Only its first return in that wait |
| Every wait | This server's own pause, which a costly frame can cause | **Changed.** [At most 20 times](bugs/bug-pauses-restart-every-wait.md) |
| For a consent | A report by another process than the consent's | **Changed.** Never |
| For a successor that has its consents | A consent by a newer process | **Changed.** Two restarts in four time-outs are a ground |
| For the results of a member that says it is full | Any report, even an old one again | **Changed.** From the first that said so |
| For a decider's word | Any receipt for the errand, whose nonce could be guessed | **Changed.** The nonce is random |
| For a signature | Any report that changes this member's choice for a moment | The wait for a deadlock, below, runs regardless |
| For a vouch, or a receipt | A receipt | That is progress. Slow ones add up as lag |
| For the leader, while it blames the third member | Its complaint | That complaint begins a change itself |
| For the shard's clock, charter or age | An entry that brings it up to date | That is progress |
| For a ping | A ping, which may ask for 400 ms more | Pings show only that it runs |
| A busy peer's extra patience | A new seal's number in a ping | It is 1.5 s at most, and ends with the first mark |
| For a peer that lacks the time | A ping that says it has it | This is only its own admission. The clock is judged by entries |
| For a restarted member's look at a peer's ledger | Nothing | |
| For a fetch | Each part that comes | A closer has a fetcher for each peer, and a fill changes its source after eight fetches |
| For a silent shard's errands | Any answer from that shard | Each errand counts its own tries |
| For a watermark | Any higher watermark, by a nanosecond | We expected a stall, and a test showed none: the client soon asks again, for an entry |

## How often a return is excused

None of the rejected ways was built.

| Way | Why not |
|---|---|
| Never | After an honest silence the other two would blame each other for the time that it took |
| Once in an epoch | Epochs last for days, so a second hiccup would get no excuse |
| Once after each receipt | A leader that serves others could ignore one client for ever |
| **Once in each wait** | Chosen. It takes only the times of the last two returns |

A rogue can so double a wait, and no more. An honest server that comes back twice in one wait is complained of until it has done what it owes.

For a candidate that keeps changing its process, we first thought of keeping its first consent. But members consent too, and one that had restarted twice could then never close.

## A backstop

We wanted a shard that has not served for some seconds to move on, whatever the reason.

- **Rejected: a new epoch with the same members.** A rogue that has stalled one epoch stalls the next in the same way. Under overload it would add changes that nobody needs.
- **Rejected: sign whatever a peer wishes for.** The rogue would choose the line-up.
- **Rejected: adopt a peer's wish if it ranks no worse.** It fails when each member is told to leave the change to the other, as neither has a wish.
- **Chosen: choose in pairs** (`deadlock.go`). If the policy has wanted a change for eight time-outs and there is no proposal, a member also pursues with each peer what the policy chooses from their two reports alone.
  Two honest members then agree, whatever the third says. It ends [two stalls](bugs/bug-two-stories-stop-a-shard.md) that we found on the way.

It begins no change of its own, and its wait grows with the time-out. So it needs no back-off. It does not cover a stall in which nobody has a ground, nor one in which two closers refuse each other's ledgers.
