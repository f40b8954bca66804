# Restarts, vouchers and floors

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Partly superseded by [verify-then-act.md](verify-then-act.md), [moving-seats.md](moving-seats.md) and [farewell.md](farewell.md): streams are now numbered in place of displacing each other, a proof does waive a grant, and a planned stop needs only one. The floor stands.

## The problem

A server cannot tell that its disk is an old copy. If it signs on from there it forks its own log, and if it votes it
can elect a replica that lacks an acknowledged write. etcd gives a returning replica a new identity; with signed logs
and fixed seats we wanted one rule for first boot, restart, old disk and empty disk.

Every start is therefore a new incarnation, which takes no part until both other seats have vouched for it. Each *voucher* (now a join grant) carries a *floor*: a point in
the Raft log, behind which the newcomer will vote for no candidate. The price is that a shard with one replica down and another restarted waits for the first.

## Wrong guesses before the code

| The guess | What broke it |
|---|---|
| A voucher shows the newest authenticator, to compare with the disk | A wiped server that crashes while starting then looks current. Hence the floor. |
| The latest request for a voucher wins | A late one from a dead incarnation shuts out the live one. Hence a request names whom it displaces. |
| A replaced seat needs no voucher | A rolled-back replica and a cut-off one elect under the old configuration. This waits for seat changes to be built. |

## What the floor should be

1. **The end of the issuer's log** (877a837). It is safe, but in the simulator a shard stopped for ever in about 1.5% of its
   first seeds (7, 63 and 186 as it then was), with only one disk lost and no acknowledged write missing. A leader
   has entries that no follower has yet. A follower restarts on a good disk and takes that tail as its floor. The leader
   loses its disk. The floor spreads to all three, and nobody can ever reach it.
2. **Let a candidate below the floor win with all three votes.** Not built. With two disks lost it would serve stale
   reads silently, where waiting is right.
3. **A leader vouches with its commit index.** Not built alone: it leaves the same wedge through a former leader.
4. **What the two seats committed together** (5855d39; chosen). A newcomer's old disk matters only for entries whose quorum
   it was part of. If the issuer led, those are within its commit index. If the newcomer led, they are within what the
   issuer acknowledged *to that seat*, which each replica now remembers. The issuer's own floor covers what it has
   itself forgotten. Every such point was on two disks, so one lost disk cannot put it out of reach.

The three seeds then passed. The argument is in `floorFor`. The model checker then corrected it once more (below).

## No waiver

A proof against an issuer could stand in for its voucher. It is not built: the gate would have to judge that proof, so
segments would hold proofs that hold segments. An exposed server's vouchers are still accepted instead, and if it stays
silent a restarted replica waits, until seats can be refilled.

## An issuer with an old disk

An issuer that went back in time may believe in a dead incarnation of its peer. The live peer is told so, and asks
again, naming the dead one. We first meant it to stop and collect both vouchers anew, and dropped that on paper: any
replica could then halt a shard by saying so and falling silent. So it carries on, and instead an issuer never readmits
an incarnation that it has itself displaced.

## What the model checker said

The rule was then written in Promela (`model/` at f721e62, since replaced by [a model in Go](../../model/README.md)). No search with one disk lost at a time found two
leaders or a lost entry, and the checker finds each of six planted faults. But
"every such point was on two disks, so one lost disk cannot put it out of reach" was wrong twice.

1. **Two disks are not enough for an entry of an earlier term.** Two seats lead in turn, each alone. One sends the third
   a batch that is cut before its own term's entry, restarts on a good disk, and is given that acknowledgement as its
   floor. The other wins again, overwrites the entry on both disks with a cut batch of older ones, and loses its disk.
   Nobody can reach the floor. It takes five terms, and the replica did the same when driven through those steps with
   1 MiB values. Since d83005f `acked` takes only entries of the leader's own term, the only ones that an acknowledgement
   can commit. The old rule stays in the model as `acked-any-term`.
2. **A voucher can outlive its disk.** If it arrives after its issuer was wiped and vouched for, its floor may be on one
   disk only, and a second loss before any election wedges the shard (`hasty-second-loss`). The rule is unchanged: a seat
   has recovered when it has heard from a leader, not when it has its vouchers.

Both were suspected while writing the model, and needed searches aimed at them; the general ones are too shallow.
With two disks lost at once every property fails, and a committed entry can vanish without the shard waiting.

The first model queued hails and rejections, and passed 3 million states unfinished with two terms, one entry, one
restart and one delayed message. Letting any incarnation hail at any time, and leaving out doomed elections, brought that
to 450,770; erasing what can no longer matter, and not losing vouchers that could as well be sent later, to 135,296.
