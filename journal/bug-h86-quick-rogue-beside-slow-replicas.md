# H86: a quick rogue keeps two slow replicas from electing a leader

> **Current.** Open. Most such shards now answer within a minute.

**How it showed.** In an attack on [H34b](bug-h34b-slow-replicas-keep-no-leader.md). Messages between two honest replicas took 0.7 or 1 s. A rogue answered requests for pre-votes at once, or had done so before, and did nothing else.
In 17 of 32 scripted unions no read was answered for a minute.

**Cause.** The waits went by the quicker peer, which was the rogue. With its pre-vote each honest replica began a new term before the other's answer had come.

**Fix.** A replica cannot tell which peer is the rogue, so it [goes by each in turn](../internal/server/roundtrips.go): by the quicker for the first 15 s without a leader, then by the slower for 25 s, and so on.
A leader always waits for the slower, except while it hands over. That left 4 of 80 such unions without a read for a minute; the others mostly took 10 to 30 s.

**Still open.** In the first 15 s the two can spoil so many terms that they [pair off](../internal/server/pairing.go). Those turns are fixed, since a rogue must not be able to move them, and can be shorter than a slow election.
Nor need a leader last: in one union the next read went unanswered for 30 s.

**Tests.** `TestSlowReplicasMostlyElectALeaderBesideAQuickRogue` and `TestLeaderWaitsForASlowFollowerBesideAQuickRogue`. `TestSlowReplicasAlwaysElectALeaderBesideAQuickRogue` and `TestSlowReplicasKeepTheirLeaderBesideAQuickRogue` are marked as expected to fail.

**Cost.** A rogue that answers late can make a leader that is cut off step down later, and space its heartbeats 0.75 s apart. Once a shard has had no leader for 15 s, it can make each new attempt wait up to 9 s, for 25 s at a time.
The package's ordinary tests all pass with the slower peer taken as 3 s throughout.
