# H300: one program could use up a gateway

> **Current.** Partly fixed.

**How it shows.** Connections had no bound, so a program that leaked them took all the gateway's files. With `ulimit -n 256` and 1,000 idle connections, another caller's `PUT` got no answer in 3 s. It now gets 200. Memory had a bound for each connection to etcd's API, of 1 GiB, and none over HTTP or in all.

**Options.**

| | Why not |
|---|---|
| Stop accepting at a limit | The leak then holds every place, which is the same outage |
| A fixed quota for each address or certificate | On loopback, or behind a proxy, all programs have the same one |
| Ask the kernel which process owns a socket | It differs on each system, and takes a search for every connection |
| Short time-outs for idle connections | gRPC keeps its connections for good, and a fast leak outruns any time-out |

**Fix.** Package `share` has rules that hold whether or not callers can be told apart. A newcomer displaces the idlest connection of the caller with the most. A caller may hold as many bytes as it leaves free, as in a switch's shared buffer.
That alone fails against nameless connections: each takes half of what is left, and thirty leave nothing. So every connection is assured of one small call, and one that has stalled gives up its bytes to whoever lacks room.

**What is left.** Without certificates, a program that keeps thousands of connections busy is thousands of callers. Others still connect and make small calls, but a large one may be refused.
No rule can favour the other program, as its connection looks like one more of the first's, and a reserve would go to those too. Closing a busy connection frees nothing until its calls end, and leaves their writes in doubt, where now a call is plainly refused. It is in the threat model.

**A second fix.** Over HTTP, a nameless connection that holds little now waits its turn for three seconds, and nobody else takes the room that the first in line needs.
In a simulated pool of 256 MiB, one program kept a call of 1 MiB on each connection, and another's large calls were made as follows.

| Connections | Each call takes | Refused at once | In turn |
|--:|--:|--:|--:|
| 500 | 0.1 s | 41 of 75 | 66 of 66 |
| 500 | 2 s | 0 of 75 | 12 of 12 |
| 5,000 | 0.1 s | 3 of 60 | 9 of 9 |
| 5,000 | 2 s | 0 of 60 | 0 of 6 |

So waiting fails once the line is longer than any caller's patience, as every rule must that cannot tell the two programs apart. Its cost is that a refusal can come three seconds later.
Calls to etcd's API do not wait: their room is claimed on goroutines that serve all of a connection's calls, or all of the gateway's. `TestBusyNamelessConnectionsLeaveRoomForALargeCall` stays marked.

**The cost** is below the noise. 256 callers on one etcd connection made 102,400 calls, a fifth of them puts of 1 KiB, with the whole union on three cores of a busy machine. In alternate runs the gateway took 61, 74 and 64 µs of processor for a call before, and 61, 57 and 64 µs after.

**Tests.** `TestLeakedConnectionsKeepNobodyOut`, `TestStalledUploadsKeepNobodyOut`, `TestAFloodUnderOneCertificateLeavesRoomForAnother`, `TestALargeCallGetsItsTurnAmongBusyNamelessConnections`, and the others of package `share`.
