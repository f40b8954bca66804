# Overload

> **Partly superseded** by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design. Its mark then: The figures before the last section are of the first design.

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

## Two firms flood one shard

The check from outside holds four servers to one core, and has 6,000 callers of one firm and 2,000 of another write to one
shard, each with 2 s of patience. The first firm was starved, and its excess ended in doubt. All runs here are on the same
machine, busy with other work, some of it on the same cores.

    taskset -c 24-31 blackbox local -out NEW -only '^flood$'

| Code | Answered | Refused as overloaded | In doubt |
|---|---|---|---|
| 2e1e2c0 | 1,232 and 23,689 | 0 and 0 | 25,076 and 0 |
| 40e25ea | 21,097 and 23,006 | 20,920 and 1,928 | 4,336 and 0 |
| 05a8a6c, five runs | 17,417 to 28,556 each, at most 6% apart | 37,468 to 46,112, and up to 4,002 | none |

There were three causes.

- **The queue was in the client, where nothing shed it** (40e25ea, `internal/session/shed.go`). A session has at most 256 writes
  undecided on a shard, so the lobby had no cause to say `Busy`, and only that began the shedding. Writes were sent as they were about to
  expire, and each that expired let another go, so the 256 bounded nothing. Now a call is also shed at half its time-out once its
  shard has been at work for a second without a second's pause. In an outage it waits on. Shedding whenever the server's
  window was full had been tried first, and was not enough: that is not the window that fills.
- **Callers timed out before the gateway answered** (93584f5). A connection carried 4,096 calls. gRPC's library makes the
  others wait, and works out their `grpc-timeout` before it does, so the gateway believed in time that was gone. It now carries 16,384.
- **A shard's tail was first come, first served** (175b36e, `internal/server/crowd.go`). The reference takes about 512 small writes
  beyond the commit index. Two clients only just fill that, but a firm with more clients got more of it. Now the writes that
  do not fit wait at their shard, unlogged, and room goes to the firm that has had least. After 250 ms they go to the reference
  and are refused. Less room for the whole server, or an unsigned `Busy`, which is for a whole batch and pauses all of a client's calls to
  that server, would let one stalled shard slow the others; neither was built.

For the third, seven clients of one firm and two of another each kept 1,000 writes under way, with the servers on one core. That
program was not kept; `TestFirmsShareOneShardEqually` shows the same in virtual time. Over 10 s:

| Code | Answered | In doubt |
|---|---|---|
| 2e1e2c0 | 18,600 and 6,694 | 8,524 |
| 40e25ea, two runs | 35,028 and 13,314; 24,096 and 6,745 | 27; 297 |
| 175b36e, three runs | at most 8% apart | 587 to 1,278 |
| the same, waiting 250 ms and not 400, two runs | at most 3% apart | 406; 2,079 |
| 05a8a6c, three runs | at most 4% apart | none |

So the length of the wait was a wrong guess. The doubt came from retries that were sent late, and, it seems, from clients that heard
only refusals for a second and took that for an outage. Retries are now shed too, and a full tail counts as being at work (05a8a6c).

The ordinary path is unchanged within the noise. The benchmark at the top, three runs each, alternately:

| Offered a second | Code | Served | Servers' µs an operation | Clients' | Writes' p99, ms |
|---|---|---|---|---|---|
| 8,000 | before | all | 261, 253, 257 | 80, 83, 86 | 149, 35, 35 |
| 8,000 | 05a8a6c | all | 231, 266, 257 | 61, 88, 86 | 82, 39, 38 |
| 80,000 | before | 33,880, 43,171, 35,111 | 81, 67, 78 | 33, 25, 33 | the time-out |
| 80,000 | 05a8a6c | 38,627, 37,547, 36,425 | 73, 73, 77 | 30, 29, 32 | the time-out |

Of the simulator's seeds 1 to 200 and 1,000,000 to 1,000,099, one failed, and still did at 06c9e73: 1,000,015, on P3. A rogue's pre-vote from a second
history reached a server that had just lost its disk and did not yet know of its seat. That server dropped it unread, but the simulator
counted whatever was delivered as accepted. [simulator.md](superseded/simulator.md) has the check that replaced that.

## What is still weak

- Past saturation an admitted operation may have waited half its time-out. Goodput holds; latency does not.
- A server slows down as a whole, not just on the shards that it shares with whoever is behind.
- Shares are by firm, so one client can crowd out the others of its own firm.
- A write that has waited out its time at a shard is refused in the log, at the full price.
- A stalled shard whose tail is full looks overloaded, so calls that wait for it may be refused at half their time-out.
- Pings leave with a seal, so a disk that stalls for over a second costs a server its leaderships, as is meant.
- The simulator has no lobby, so only the tests of overload in `internal/lab/hostiletest` and the lobby's own tests exercise it.

## Replies that outgrew their queue

In the second design a reply carries a second signature and a Merkle path. Under the race detector, `TestOneFirmsFloodStarvesNobodyAndChallengesAreAnswered` then lost 32,000 to 128,000
calls in nine runs of ten: its client read too slowly, and the 64 MiB queue of its connection dropped replies. A larger queue would only move the limit. So a server now turns
a client's requests away, with the usual `Busy`, while that queue is half full.
