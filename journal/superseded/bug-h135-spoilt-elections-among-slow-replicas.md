# H135: a rogue that spoils elections keeps slow replicas without a leader for minutes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. The stop now ends by itself, but not always within a minute.

**How it showed.** In an attack on the fix of [H86](bug-h86-quick-rogue-beside-slow-replicas.md). The rogue of [H34](bug-h34-elections-spoilt-in-turn.md) ends the terms of each honest replica in turn, and messages between those are slow.
Of 24 scripted unions with 0.7 s each way, one answered nothing in three minutes. With 1 s, five did.
Who found it is not recorded.

**Cause.** The two pair off (`internal/server/pairing.go`), and seat 0 changes its partner every 5 s. An election and a first commit take over three round trips.

**What is fixed.** The turns double after 40 s of pairing, and again after 120 s. They still go by the replica's clock alone. All of them now answer, the last after 160 s. With up to 0.5 s each way, all of 72 answer within 52 s.

**Why not sooner.** Longer first turns would take quick replicas past the minute, since seat 2's are four times as long as seat 0's. If a turn went on while its election did, or followed a measured round trip,
the rogue could stretch its own turns over those that the honest two share.

**Tests.** `TestTurnsGrowUntilSlowReplicasElectALeader`. `TestSlowReplicasServeWithinAMinuteBesideARogueThatSpoilsElections` is marked as expected to fail.

**Cost.** Two replicas that have found no leader in a whole round of turns may wait up to 80 s for each other's next.
