# The third design: three signatures, and one way to change who gives them

> **Current.**

## The problem

In the second design (last at 700a3bcd) two replicas of three committed, and a shard repaired itself. Two such majorities may overlap only in a rogue or an old disk,
so an acknowledged write was not final. Confirmation, join grants, farewells, arbiters, doubts, stamps, waivers, descent and prints all patched that.

- 91 of this journal's 98 bugs that lost data lay in reconfiguration and recovery. 93 of the last 396 bugs came from an earlier fix, and no round of attack came out clean.
- A final write took 2 s. With one firm down, 37% of the shards made nothing final for ten minutes. After a power cut with one firm still down, 37% stopped until six firms signed.
- Each replica had its own stream, which both peers replayed. So every step ran three times, and every call waited for four syncs in a row.

## The choice

All three members of a shard sign every result. When one cannot, the other two replace it through a council of the firms, as in vertical Paxos and PacificA.
Every answer is then final, and one rule ([`MaySign`](../internal/closing/base.go)) takes the place of all those patches. [closing.md](closing.md) and
[who-is-replaced.md](who-is-replaced.md) have the details.

## What it costs

Each firm runs a councillor. A call waits for the slowest of three. A firm's death pauses 37% of the shards, where it paused 12%. And without over two thirds of the councillors no member is replaced (arithmetic):

| Firms down, of 8 | Shards that served in the second design | that gave final results | Third design |
|---|--:|--:|--:|
| 1 | 100% | 62% | 100% |
| 2 at once | 89% | 36% | 89% |
| 3 at once | 71% | 18% | **18%** |

## What was rejected

- **Mending the second design in place.** That would have deleted about 5,000 lines, and kept commits by two of three. Throw-away changes to it, all together, saved 23 to 32% of its time.
- **A second way to change members,** for a planned stop or a change of leader. Each mechanism of the second design began as such a shortcut.
- **Replacing the core in place.** The new one was built in a folder of its own, in its final layout, so that main worked throughout. Packages that had to change were copied and cut down.

## The floor

A prototype of the data path alone had real signatures, TLS and syncs, and no trie, index or history. On one 32-core machine, three runs of 15 s each in turns
(the host withheld processors in the second and third):

| | | Server µs an operation | Reads' median, ms | Worse p99, ms |
|---|---|---|---|---|
| 8 servers, 6,400/s | 700a3bcd | 1,218; 1,063; 1,055 | 7.1; 14; 11 | 22; 44; 82 |
| | floor, 1 ms batches | 264; 405; 310 | 1.2; 3.0; 1.3 | 4.6; 42; 5.4 |
| 24 servers, 2,000 shards, 55,000/s | 700a3bcd | 335; 316; 313 | 43; 46; 33 | 139; 182; 86 |
| the same, 190,000/s | 700a3bcd | collapses, and serves 59,000; 11,000; 46,000 a second | | |
| | floor, 2 ms | 53; 54; 59 | 5.7; 15; 6.2 | 18; 108; 40 |
| the same, 500,000/s | floor, 4 ms | 23; 25; 25 | 13; 275; 18 | 45; 1,142; 115 |

Its prices, in µs of a processor: signing 16 to 20; verifying 33 to 43, or 21 to 31 in a batch; SHA-256 of 1 KiB 0.9; a small TLS frame 11; waking a thread 56 to 79; a write and its sync 90 to 300.

## As built

It first did the main job on real processes at 700c8bbc, and replaced the second design at 3284e3d1. By then the check from outside had passed its crashes, cuts and lost disks,
but had not run whole. Its formats changed a few more times, and stand as of cfcec224, where `internal/formattest` pins them.

It has no direct reads yet, and no work on its speed. Three runs of 8 to 25 s each, in turns, on one 32-core machine whose host withheld some processors:

| | 700a3bcd | Third design |
|---|---|---|
| 8 servers, 6,400/s: median write, ms | 7.8; 6.8; 6.3, and 2,000 until it was final | 3.4; 2.8; 2.8 |
| 24 servers, 2,000 shards, 40,000/s: worse p99, ms | 177; 77; 71 | 115; 45; 39 |
| the same: server µs a call | 435; 424; 422 | 388; 397; 403 |
| 100,000/s: worse p99, ms | 2,009; 565; 290 | 424; 229; 65 |
| `commitment_ratio` at 40,000/s | 35 to 38% | **96 to 101%** |
| A firm is killed at 40,000/s: its shards answer after, s | 1.6; 1.5; 1.4 | 1.2; 0.7; 0.7 |
| the same, with its return: worse p99, ms | 636; 97; 98 | **513; 272; 255** |
| the same, with a quarter of the processors withheld: calls that failed | 0; 0; 0 | **38,426; no end in 80 s; 3,840** |

The last row is from before the last mend in [who-is-replaced.md](who-is-replaced.md), and the host withheld less from 700a3bcd. After that mend and H401, the same trial on 20 full cores still went worse than at 700a3bcd:
the shards answered again after 9.4, 10.1 and 6.6 s, against 1.7, 1.5 and 1.5, and 7,495, 22,616 and 2,943 calls failed, against 18,786, 1,056 and 0. Our guess, untested, is that a dead server's 250 seats fall on one or two successors.

Against the first version, 507c4ca, at 40,000/s with fixed popular keys,
the p99 was 34, 34 and 32 ms in place of 92, 38 and 38, and a call took 400 µs in place of 490.

We guessed that running each step twice and not three times would make a call much cheaper. It did not at these rates, where a call is nearly always an entry of its own, with three vouches.
