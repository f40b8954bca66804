# H34b: slow replicas keep no leader

> **Current.** Open.

**How it shows.** With no rogue, in an attack on [H34](bug-h34-elections-spoilt-in-turn.md) under overload. Every message between replicas takes 0.7 s. A leader that is in office goes on serving.
But once it has stepped down, term follows term for minutes, and calls are not answered. At 0.55 s a call waited up to 12 s.

**Cause.** Not traced. It is not the pairing off, as it is worse without that. The waits of an election are fixed ([timers.go](../internal/server/timers.go)): a candidate stands again after at most 2.25 s, and its two round trips here take 2.8 s.

**No fix was tried.** Those waits should grow while elections fail, but a rogue can then run them up, which needs its own bound.

**What to do.** Relieve the machines or the network.

**Test.** `TestSlowReplicasElectALeader` is marked as expected to fail.
