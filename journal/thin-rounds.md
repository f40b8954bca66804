# What a round and a packet cost

> **Current.**

## The problem

Among 240 servers each takes only 800 calls a second. So nearly all of its processor time goes on what a round costs however little it holds, and packets fill the machines.
The aims were half of ead48d02's median get on the thin load (7 to 8.6 ms, when gets were read directly) at no higher cost (340 to 380 µs), and far fewer packets when idle. **Both are missed.**

    thin:  ledgerwatch-lab bench --shifting --servers 48 --shards 400 --rate 38000
    small: ledgerwatch-lab bench --shifting --servers 5 --firms 5 --shards 42 --rate 4000 --clients 32 --procs 2

*Thin* ran on 32-core AMD EPYC virtual machines, for 4 or 5 s at a time on one union. *Small* ran on five cores of a busy one, where only counts and processor time mean anything.
Rounds had a fixed length unless a row says otherwise. No call failed in any run.

## Where the time goes

This is one server of *small*, in rounds of 3 ms. Each column adds one change. Counts are for a second, from `perf stat`.

| | de848ec4, twice | Reading only what has come, twice | On one thread | The least |
|---|--:|--:|--:|--:|
| Processor time, ms | 601, 574 | 551, 498 | 412 | About 170 |
| System calls | 33,800, 34,100 | 16,900, 16,000 | 9,700 | 6,000 |
| Reads | 22,500, 22,800 | 4,300, 4,100 | 3,300 | 2,200 |
| Switches of thread | 5,800, 5,900 | 5,600, 5,500 | 1,700 | 1,000 |
| Futex calls | 2,000, 2,000 | 2,500, 2,200 | 12 | 0 |
| Naps of Go's monitor thread | 2,000, 2,100 | 1,500, 1,600 | 115 | 100 |

The least is arithmetic: 16 µs to write and read each frame, three wake-ups of 15 µs and one sync of 100 in a round, 2,200 checks at 30 µs and 670 seals at 20.

After the first change a profile had checking signatures at 15%, Go's scheduler and monitor at 17%, the sync at 12%, sending at 11%, the shards' own steps at 11%, reading at 6%, decoding at 4% and sealing at 3%.

## Reading only what has come

A sweep read every lent connection, and gave one back after 48 empty reads. In short rounds most reads were empty, and connections kept changing hands.
The kernel can list those that have bytes, but not while `SO_RCVLOWAT` hides the bytes from Go's poller. And that poller forgets a descriptor only when it is closed.
So a [socket](../internal/tuning/socket_linux.go) now moves to a copy of its descriptor when it is lent, and returns to the poller only if a read or a write has to wait. An empty sweep is one system call, and idle connections stay lent.

That saved 8 and 13% of a server's time. A poller of our own for all sockets was not built, since it adds a hand-over to each frame while there are no rounds.

## One thread

A server could already [run on one thread](one-thread.md), but left that whenever its work and its syncs filled 80% of the time. In short rounds they always do.

| *Thin*, three runs each; the host withheld 1 to 29% | µs a call | Median get, ms | p99, ms |
|---|---|---|---|
| 3 ms, on two processors | 475, 528, 542 | 148, 56, 44 | 712, 165, 138 |
| **3 ms, on one thread** | 323, 394, 364 | 26, 18, 22 | 51, 42, 47 |
| 3 ms, on one thread, with syncs left to the kernel (`io_submit`) | 418, 445, 441 | 35, 19, 22 | 118, 70, 78 |
| 6 ms, on two processors | 449, 528, 525 | 64, 26, 24 | 166, 62, 64 |
| **6 ms, on one thread** | 338, 367, 396 | 25, 19, 15 | 53, 37, 31 |

Our first mend counted only syncs of 6 ms or more. Servers still stayed on two processors, for 485 to 550 µs: the test is made in the dearer state, where a crowded machine makes syncs look slow.
Now a sync counts from 20 ms, the bound on processor time is a half, and a server goes back after 400 ms. With a like rule servers were on one thread for 85 to 100% of the time, and 98% or more in 17 runs of 18.

We also dropped the bound on processor time, and put it back. At the peak one thread gave medians of 53 and 63 ms against 46 and 44, for 2% less. In a third pair, with a fifth withheld, it was 122 against 236.

**The price:** on a crowded machine whose disk takes 5 to 20 ms, a server hears nothing during a sync. By arithmetic a call then waits for about two and a half syncs, and not one and a half. That was not measured.

## Bare acknowledgements

Under load 30% of all packets carried no data: one for every two frames between servers, and one for every two replies to a client.

| *Small*, once each | Before | After |
|---|--:|--:|
| Delaying acknowledgements in sweeps: bare ones for each call and its reply, in rounds of 6 ms | 0.62 | 0.47 |
| The same, in rounds of 12 ms | 0.81 | 0.46 |
| [Answers go back on the asker's connection](../internal/transport/back.go): bare ones for each frame between servers | 0.46 | 0.11 |

On *thin* at 6 ms the first saved 1, 6 and 6% of all packets, and the second 5, 7 and 11%. Neither changed the servers' own time on loopback. They are for networks where a packet is dear.

Vouches, replies about the time, polled decisions and echoes go back. None needs an order, so no connection changes hands, and each side still dials its own.
A program says in its certificate that it reads such answers. We first went by protocol 9, which [earlier builds also speak](bugs/bug-answers-to-an-older-build.md).
One connection for each pair would also have spared a quarter of the pings' packets. But it needs a hand-over that keeps the order, and a fault in one direction would then stop both.

In the simulator too, answers have a lane of their own. That made two scenes fail, and both showed older bugs, which are mended.
[The test of a flood](bugs/bug-flood-starves-others-locks.md) had passed only by luck: with 14 to 53 µs more latency it failed 19 times of 40 without that lane, and 15 with it.
[A wide transaction](bugs/bug-an-old-decline-puts-a-snapshot-to-a-vote.md) failed at that one latency of 48.

## An idle union

These are packets a second among 48 servers, with eight councillors and eight gateways.

| Between | What | Before: data, bare | After: data, bare |
|---|---|--:|--:|
| Servers | 67 pings and 16 echoes from each, and beats | 4,640, 4,590 | 4,560, 4,140 |
| Servers and councillors | 32 polls of the time and 16 of decisions, their replies, and beats | 5,330, 5,290 | 5,310, 2,960 |
| Gateways and councillors | Mostly polls of the time | 1,320, 680 | 1,300, 670 |
| Councillors | | 1,350, 1,000 | 1,340, 760 |
| **All,** with the rest | | **23,800** | **21,000** |

No frame was dropped. A ping each 100 ms is what bounds the time to notice a failure, and polls of the time bound the width of the interval and when it lapses.
A kernel acknowledges a lone frame after 40 ms whatever it is told. All this is about a tenth of what a loaded server sends.

## What failed, and wrong guesses

- *A socket can be told to acknowledge every fourth frame.* Linux acknowledges every second small one at the read, so that changed nothing between servers.
- *A sync that holds no thread is the best of both.* It cost more than holding, even without the kernel's worker, and gave a worse tail. On one processor with ordinary system calls it cost 525 ms against 412.

[The switches](thin-rounds.patch) apply to b4c5f541.

## Beside de848ec4

The thin load was not run in turns with it, nor with the final rule for one thread. This is *small* with eight clients and default settings, three runs in turns on a busy machine. 0d20d9d3 has the same day's other work too.
The adaptive length of rounds spends part of each saving, and the slow run of each build shows how noisy this is.

| | Servers' µs a call | Clients' | Median get, ms | p99, ms | Packets a second |
|---|---|---|---|---|---|
| de848ec4 | 599, 546, 632 | 156, 147, 168 | 8.7, 19, 11 | 47, 44, 74 | 26,100, 16,900, 25,400 |
| 0d20d9d3 | 549, 580, 568 | 175, 179, 179 | 24, 7.9, 8.7 | 43, 37, 40 | 18,800, 24,000, 22,800 |

We do not know why the clients cost more. At a fixed length, reading only what has come left their cost as it was.

## What stands in the way

With default settings and under 2% withheld, the thin load's median get was 14.6 and 14.8 ms, for 366 and 369 µs. Rounds of 3 ms give 14.6 and 15.9 for 426 to 439 µs, and rounds of 6 ms give 14.1 and 15.6.
A server then computes for only 30% of the time. So the length of a round is no longer what a call waits for. Our guess is the syncs of 48 servers on one device, and 20 busy processors of 32; those runs had no timers.

- **A dated get costs what a write does,** which took 12 to 14 ms at ead48d02: a sync at three servers, and four seals checked among them.
- **Signatures are checked nearly one at a time,** at 30 µs where a batch of 16 takes 16 each. A step brings two or three, and nothing may be done before they are checked.
- **A server makes 1.2 to 2 syncs in a round.** Among other causes, 7% of entries wait about 0.3 ms for their follower's latest, and miss a step. Polling the time together would mend that, but bring all polls to a councillor at once.
- **Frames between servers go with the number of peers.** No `--scatter` gives fewer than four, but [another choice of leaders would](the-full-shape-with-dated-gets.md#the-same-with-cheaper-sweeps).
- With one client and three peers a batch seldom has over three frames, so such a server keeps leaving its rounds, and its one thread with them.
