# H34b: slow replicas kept no leader

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The waits of an election follow the measured round trip. [H85](bug-h85-late-answer-lengthens-waits.md) and [H86](bug-h86-quick-rogue-beside-slow-replicas.md) have since changed which peer's counts.

**How it showed.** With no rogue, in an attack on [H34](bug-h34-elections-spoilt-in-turn.md) under overload. Every message between replicas took 0.7 s. A leader that was in office went on serving.
But once it had stepped down, term followed term for minutes, and calls were not answered.

**Cause.** Three waits were fixed, and shorter than a round trip. A candidate asked for pre-votes again before its votes had come, and so threw them away. The seats took turns 0.2 s apart, so votes split.
And a new leader stepped down after ten heartbeats, a second, with no answer. The replicas then blamed each other for those terms.

**Fix.** A replica times the answers (`internal/server/roundtrips.go`) to its heartbeats and its requests for votes. After a new term begins it waits one and a half round trips, and as long again for each seat that comes before it.
A leader's heartbeats are at least a quarter of a round trip apart. The quicker peer counts, so a rogue that answers late lengthens nothing. The first attempt after a leader is lost comes as soon as it did.

Waits that double with each failure were not chosen, since a rogue can cause failures.

| Each way | First read after the leader steps down | After it is switched off |
|---|--:|--:|
| 0.4 s | 3.9 s | 5.6 s |
| 0.7 s | 6 to 11 s; it was 8 s to over a minute | 9 s; it was mostly over a minute |
| 1 s | 8 s; it was 55 s or more | 15 s; it was 38 s or more |

Those are five scripted unions each, and four before the fix.

**Limits.** A round trip counts for at most 3 s. Once a call's four messages take longer than `patience`, followers depose the leader for being slow.

**Tests.** `TestSlowReplicasElectALeader`, `TestTwoSlowReplicasElectALeaderThatLasts`, `TestSlowLeaderOutlastsItsRoundTrips`, `TestRogueThatAnswersLateLengthensNoWait`.

**Cost.** None where a round trip takes under 0.13 s. Among slower replicas a split vote is retried later, a leader that is cut off steps down later, and a transfer that fails refuses writes for longer: 7.5 s at most.
