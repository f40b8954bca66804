# H86: a quick rogue kept two slow replicas from electing a leader

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. A rogue that also ends terms of its own accord is [H135](bug-h135-spoilt-elections-among-slow-replicas.md), which is open.

**How it showed.** In an attack on [H34b](bug-h34b-slow-replicas-keep-no-leader.md). Messages between two honest replicas took 0.7 or 1 s. A rogue answered requests for pre-votes at once, or had done so before, and did nothing else.
In 17 of 32 scripted unions no read was answered for a minute.

**Cause.** The waits went by the quicker peer, which was the rogue. With its pre-vote each honest replica began a new term before the other's answer had come.

**A first fix** went by the quicker peer for 15 s, and then by the slower. By then the two had often spoilt so many terms that they paired off (`internal/server/pairing.go`), in turns that were too short for them.
With 0.4 or 0.55 s each way, 21 of 48 unions answered nothing for two minutes.

**Fix.** A replica does not give up an election (`internal/server/roundtrips.go`) while a peer's answer could still decide it. Each peer counts with its own round trip, so a quick rogue shortens nothing.

- A candidate waits one and a half round trips for each peer's vote, and as long again for each seat that comes before it.
- A voter waits as long for its candidate, once the shard has had no leader for 2 s. After a hand-over it waits at once, for at most 1.5 s.
- Each peer has an allowance for those waits: 15 s at a stretch, and a third of the time. A late rogue can use up only its own.

A leader always waits for the slower peer, except while it hands over. These are the seconds until the first read, in 24 scripted unions each:

| Each way | Before | Now |
|---|---|---|
| 0.4 s | 5 to over 120 | 6 to 8 |
| 0.55 s | 6 to over 120 | 8 to 10 |
| 0.7 s | 7 to over 120 | 9 to 10 |
| 0.85 s | 19 to over 120 | 10 to 18 |
| 1 s | 23 to 119 | 19 to 40 |

**Limit.** At 1 s each way a relayed call takes nearly all of `patience`, so a follower now and then deposes an honest leader. In 2 of those 24 unions a later read then went unanswered for 30 s.

**Tests.** `TestSlowReplicasAlwaysElectALeaderBesideAQuickRogue`, `TestSlowReplicasKeepTheirLeaderBesideAQuickRogue`, `TestSlowReplicasMostlyElectALeaderBesideAQuickRogue`,
`TestLeaderWaitsForASlowFollowerBesideAQuickRogue` and `TestLateRogueKeepsVotersWaitingOnlyWithinItsAllowance`.

**Cost.** A rogue that answers late can make a leader that is cut off step down later, and space its heartbeats 0.75 s apart. It can put off the next attempt after a split vote by up to 13.5 s,
after a term that it wins by 4.5 s, and after a hand-over to it by 1.5 s, all within its allowance.

**Found by** a tester of the fix of H34b.

**Attacked since.** By reading, and on real processes without slow links. A paused leader was replaced within a second in four runs under load (not in a fifth, whose servers were out of memory: C41), and the outside check's `kill` held. The quick rogue itself was tried by tests only.
