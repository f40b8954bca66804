# An idle server ticks with its peers

> **Current.**

## The problem

An idle server [took 2.2 to 2.9% of a core](full-shape.md#an-idle-server), against a target of 2%. A profile of 32 showed little work and many wake-ups:
Go's scheduler was 19% of the time, its monitor thread 17%, sending pings 11%, and the shards' own steps 5%.

## Ticks on the wall clock

Each server ticked each 50 ms from its own start. So each peer's ping woke it apart, and the beats of its shards, which were meant to share one sync, came over 50 ms.
Now all tick 3 ms after each multiple of 50 ms on the wall clock, and ping at every second tick. No interval is longer, so a failure is noticed as soon as before.
Polls of the council keep each server's own phase. Where clocks differ by over a few milliseconds the gain should go, and nothing else changes.

The figures are of `ledgerwatch-lab up --dir DIR --servers 32 --shards 266`, where a server has 25 seats, from the servers' `/proc/PID/task/*/schedstat`.

| Per cent of a core | Before | With these ticks |
|---|---|---|
| A 32-core AMD EPYC with nothing else, in turns, 4 s each | 2.99, 2.62, 2.51 | **1.92, 1.90, 1.69** |
| Three cores of a busy machine, 10 s each | 3.2, 2.9 | 2.2, 2.6 |
| The same, switching within one run, 3 s each | 2.2, 3.2, 3.1, 3.1 | 2.3, 2.9, 3.2, 2.7 |

So the target is met narrowly on a quiet machine, where all servers share one clock, and not on a crowded one. Separate machines were not measured.

## What did not pay

These were on the three busy cores.

- **Syncing without telling Go's runtime,** as a busy server does, left 300 wake-ups a second of 360, and 2.3% against 2.2.
- **Looking at the routes file in that way** left 2.2 to 2.4% in the switching run, but 2.5% in a run of its own. That is too unsure for code that differs by system, and only a server with `--routes` looks.
- **Leaving memory and free space out of a status,** besides that, gave 2.0 to 3.0%.

## Its disk

With `--servers 4 --firms 4 --shards 300 --retention 30s`, a server has 225 seats. Its folder grew by 8 MiB a minute at first. From the 14th minute to the 29th it stayed between 146 and 175 MiB.
It cannot level off before ledgers and the server's own log expire, and the default retention was not waited for.
