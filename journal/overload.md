# Overload

## The problem

Past saturation the union collapsed, and stayed down after the load had ended. Requests were read as fast as they came
and timed out, clients sent them again to followers, and witnesses that fell a second behind asked for full forms, each
of which costs far more than the feed that it replaces.

Four servers and the load generator, confined to four cores of a 32-core AMD EPYC virtual machine that was busy with
other work, with their data in memory. One run each:

    TMPDIR=/dev/shm taskset -c 28-31 ledgerwatch-lab bench --servers 4 --firms 4 --shards 333 --procs 2 \
        --keys 20000 --timeout 4s --duration 8s --rate N

| Offered a second | 1f5a92b: served | audit lag | `audit_ratio` | d3e777b: served | audit lag | `audit_ratio` |
|---|---|---|---|---|---|---|
| 20,000 | 4,806 | 31 s | 3.2 | 18,385 | 2.5 s | 0.057 |
| 40,000 | 6,445 | 32 s | 1.8 | 22,068 | 3.1 s | 0.050 |
| 80,000 | | | | 21,447 | 2.6 s | 0.046 |
| 160,000 | | | | 16,672 | 3.4 s | 0.047 |

In the last row the generator takes a growing part of the four cores. No answer was wrong.

## Decisions

Only this design was built (1a832e1); the alternatives were rejected by reasoning.

- **Requests wait in a lobby, in a line for each firm** (`internal/loop/lobby.go`). Each seal takes from the lines in
  turn, by weight: a call, or a KiB, is one. A batch whose line holds 4,096, or has not moved for 150 ms, is turned away
  before it is parsed or any signature checked.
- **The refusal is neither logged nor signed.** A logged one is replayed twice and reported, so it costs much of what a
  read does. Merely not reading looks like silence, and leads to retries and challenges. Nothing provable is lost, since
  a rogue could always sign a refusal and then log the same write again. It could use `Busy` to censor, so a call that is
  turned away three times tries another seat, and becomes a challenge (one a second for each server).
- **Nothing else is ever turned away** (R11). Other frames are held back by source: 16 in the queue for each firm's
  servers or clients, and an eighth of the server's time for each firm's clients (`source.go`).
- **Other servers' frames come first, then the audit, then requests** (`internal/server/drive.go`). While its replay has
  been unfinished for 20 ms, a server takes in only a trickle.
- **A server that is still behind says so in its pings,** and its fellows take in less, down to a weight of 16 a seal.
  Two firms' word is heeded for as long as it lasts. One firm's is heeded for 2.5 s at a stretch and a fifth of the time,
  as it may be a lie or a feeble machine. A dead server says nothing.
- **A client has a window for each server** (`internal/session/window.go`), retries included, which shrinks on `Busy`
  or a time-out. The excess waits unsigned in the client, shard by shard in turn, and is refused there at half its
  time-out. Sent later, it would cost as much and end in doubt.
- **A challenge that waits for its turn is withdrawn once the feed has made it needless** (8bf8396). Freezing one of
  eight servers for 2 s, in a run of 14 s at 8,000 a second, gave an `audit_ratio` of 0.35 before and 0.19 after.

## Wrong guesses

- The first version let only pings and a timer shrink the intake. A server with a hot shard could then admit its way into
  being behind, and tell its neighbours to slow down for load that was not theirs (9946d76). It also counted the audit's
  turn from the start of a seal, so long seals left it none (8e8b26f).
- A client that looked at every waiting call on every tick spent a quarter of its time on that (3f91529).
- A client that only ever retried after `Busy` could be pinned for good by one rogue follower.

## What is still weak

- Past saturation an admitted operation may have waited half its time-out. Goodput holds; latency does not.
- A server slows down as a whole, not just on the shards that it shares with whoever is behind.
- Shares are by firm, so one client can crowd out the others of its own firm.
- Pings leave with a seal, so a disk that stalls for over a second costs a server its leaderships, as is meant.
- The simulator has no lobby, so only `internal/lab/overloadtest` and the lobby's own tests exercise it.
