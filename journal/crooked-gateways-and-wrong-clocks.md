# Gateways that cheat, wrong clocks, and real time across keys

> **Current.**

## The problem

Payments are promised to keep the books whatever gateways and clocks do. Only the simulator tried that, and its oracle runs the store's own reference.
The check from outside had honest gateways and one clock. It also held answers against real time only key by key, and never ran `torn` after a restore.

## Gateways that cheat

A coordinator written for the lab would have needed its own epochs, retries and doors, and its callers could only have been told "unknown".
So a crook stands between a real gateway and the network, and holds its key. It adds, drops and alters steps, and the honest coordinator behind it supplies genuine votes to misuse.
Its callers' answers must still be true, so the books judge them like any others. That costs the product one hook, `loop.ForClient`.

## Wrong clocks

Go reads the clock without the C library, so preloading one changes nothing, and Linux's time namespaces leave the time of day alone. Instead the lab's own program adds an offset to what a server's or gateway's core is told.
Councillors keep the true time, and a server does not see the change as a jump, so it does not restart.

## Real time across keys

The order of revisions is no witness of strict serializability, as it need not follow real time. So the judge looks for a circle among the orders that answers force, in the manner of Adya's graphs.
Helpers that stand for "all earlier versions" and "all calls that have ended" keep the edges linear in the record. Two adds get no edge: nobody sees their order but by a snapshot, and an edge would make true records circular.

## What they found

Nothing in the unchanged store, though a plant led to C1226. W1220 to A1225 were found by reading, and none of these scenarios was shown to catch them. Each check does catch a fault that was planted in the programs:

| Planted | Scenario | Promises found broken |
|---|---|---|
| A transaction of gets reads a fresh snapshot | `pay-clocks` | 62, and only by the circle: every key by itself was right |
| A vote on any transaction counts | `gateway-mixes`, `gateway-equivocates` | 58, 59, 60, 62 and others, in each |
| A prepared shard aborts alone at the deadline | `gateway-abandons` | 58, 59, 61, 62 and others |
| A shard forgets after 2 s, and then votes again | `gateway-replays` | 63 and 31. The books were not judged, as the locks never ended |

A restore from eight backups, taken two seconds apart at 100 payments a second, tore 868. `torn` named exactly those, and reversing what it listed as kept balanced the books.

## Wrong guesses

- The first run played three unions at once on three cores, where the harness would play one. The median payment took 1 to 3 s, and in three scenarios of eight the probe for locks was refused as overload for over its 10 s.
  One at a time, the probe took 0.1 s at most. The books were right in all.
- A wait of 30 s at the end of a scenario looked like a stalled watch. It was the harness: a quiet watch by etcd's API reports progress after five seconds, and the watcher seldom stayed so long. It now asks for progress.
