# Restarts, vouchers and floors

## The problem

A server cannot tell that its disk is an old copy. If it signs on from there it forks its own log, and if it votes it
can elect a replica that lacks an acknowledged write. etcd gives a returning replica a new identity; with signed logs
and fixed seats we wanted one rule for first boot, restart, old disk and empty disk.

Every start is therefore a new incarnation, which takes no part until both other seats have vouched for it. The price
is that a shard with one replica down and another restarted waits for the first.

## Wrong guesses before the code

| The guess | What broke it |
|---|---|
| A voucher shows the newest authenticator, to compare with the disk | A wiped server that crashes while starting then looks current. Hence the floor. |
| The latest request for a voucher wins | A late one from a dead incarnation shuts out the live one. Hence a request names whom it displaces. |
| A replaced seat needs no voucher | A rolled-back replica and a cut-off one elect under the old configuration. This waits for seat changes to be built. |

## What the floor should be

1. **The end of the issuer's log** (877a837). It is safe, but the simulator wedged a shard for ever in about 1.5% of its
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

The three seeds then passed. The argument is in `floorFor`; it has been simulated but not model-checked.

## An issuer with an old disk

An issuer that went back in time may believe in a dead incarnation of its peer. The live peer is told so, and asks
again, naming the dead one. We first meant it to stop and collect both vouchers anew, and dropped that on paper: any
replica could then halt a shard by saying so and falling silent. So it carries on, and instead an issuer never readmits
an incarnation that it has itself displaced.
