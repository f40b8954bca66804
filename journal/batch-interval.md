# A batch interval that follows the load

> **Partly superseded** by [own-backlog.md](own-backlog.md): the machine's load is no longer read. Also by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design. Its mark then: Partly superseded by [one-thread.md](one-thread.md): a large machine now batches sooner, a surge is followed faster, and a batch can run on one thread.

## The problem

A busy server slept for 7 ms between batches and a busy client for 3, whatever the machine was doing ([beats.md](beats.md)). A request passes three
servers' batches and two of the gateway's, so through a gateway the median was about 21 ms on a machine that was mostly idle. The interval saved processors
that nobody wanted. A shorter fixed one is no answer, as it costs most where processors are shortest.

Figures are a read's median / p99 in ms. Unless stated they are from single runs of 10 s on a quiet 32-core AMD EPYC virtual machine, by
`compare -shifting -keys 20000` with 8 servers and their gateways. They served to choose, and [performance.md](../docs/performance.md) has the long runs. Every variant is in
f73b962, behind the `TRIAL_` variables of `internal/trial`.

## What the interval should follow

- **The process's own use**, aiming at half a core. Not built: 240 servers on 120 cores would then fill their machines exactly, and a server with 32 cores to
  itself would batch for nothing.
- **The machine's load** (8d10bf9): 1 ms up to 45% busy, and 10 ms from 90%. Every member of one machine reads the same figure from `/proc/stat`, and the interval is a
  plain function of it. So they agree, and none can settle on a short interval at the others' expense.
- **The machine's crowding** (f73b962, kept). The same, but the bounds depend on how many processors there are: 65% and 88% of 32, and 25% and 69% of five.

The second failed on small machines. With 240 servers on 24 machines of five cores, at 190,000 a second for 20 s, once each, over the eight gateways:

| Bounds | Longest | Machines busy | Servers' cores | Median | p99 |
|---|---|---|---|---|---|
| 60% and 100% | 10 ms | 85% | 62 | 69 to 96 | 505 to 1,636 |
| 45% and 90% | 10 ms | 83% | 61 | 60 to 83 | 363 to 907 |
| 30% and 70% | 10 ms | 78% | 58 | 51 to 63 | 296 to 403 |
| 30% and 70% | 16 ms | 70% | 49 | 48 to 67 | 165 to 274 |

There a shorter interval *lengthens* the wait. Five processors that are 80% busy make every woken thread queue, while 32 at that load hardly do. Queueing
theory has the rule: what counts is the idle processors against the square root of them all. The longest interval is now 12 ms. 16 had the better tail here, but three waits for it
leave nothing of a median of 25 ms; 12 itself was not tried against either.

A container's quota counts as a machine of its own, and so do the processors that the process can use, for a server that is saturated on an empty machine. Both are by reasoning, and unmeasured.
There is no setting. Work at a low priority counts as idle.

## How short

| Shortest interval of servers, clients | 6,400 a second | A lone caller's median | µs an operation | 30,000 a second | µs |
|---|---|---|---|---|---|
| 1 ms, 0.7 ms | 8.6 / 18.7 | 8.4 | 1,412 | 15.2 / 37 | 425 |
| 0.5 ms, 0.3 ms | 7.8 / 12.6 | 7.6 | 1,537 | 13.1 / 25 | 459 |
| 0.2 ms, 0.2 ms | 6.8 / 11.8 | 6.6 | 1,744 | 12.7 / 29 | 489 |
| Never batching | 6.7 / 11.3 | 6.5 | 1,517 | 10.0 / 25 | 581 |
| *Later, with the log written over zeros and the bounds by crowding:* 1 ms, 0.7 ms | 6.8 / 13.4 | 6.5 | 1,300 | 11.9 / 33 | 484 |
| None while the machine is roomy (092c23e, kept) | 5.2 / 9.6 | 5.1 | 1,531 | 10.1 / 28 | 563 |

Below half a millisecond, sleeping costs as much as waking for each frame. So a roomy machine has no interval, and a batch is whatever came during the last sync.

## What it costs

Processor time that would have been idle. On a machine of eight cores with four servers, against the old fixed intervals, three runs of 12 s each in turn:

| | Fixed | µs an operation | Following the load | µs |
|---|---|---|---|---|
| 1,600 a second | 12.6 to 13.4 / 22 to 24 | 911 to 992 | 3.9 to 8.4 / 7 to 17 | 1,534 to 2,048 |
| 12,000 a second | 24 to 29 / 36 to 53 | 220 to 240 | 18 to 20 / 31 to 40 | 290 to 304 |

So **time for each operation now says little unless the machine is full**. At 30,000 a second on 32 cores a union uses more than etcd does, where it used half.
A machine that shows 60% busy is not near its limit, either. An idle server is unaffected: it never batched, and does not read the load.

## The long runs

Through gateways at 6,400 a second, 60 s each, at cfbdce3. The figures are the worst gateway's, of reads or of writes. During the first row the host withheld processors: about 110 and 170 s
of their time in each of two spans of 144 s, against 1 to 4 s later.

| Loopback | The lone caller's read, write | The same with etcd | 2 ms between firms |
|---|---|---|---|
| 6.1 / 24.2 | 5.4, 5.6 | 3.8, 3.1 | 11.7 / 44.8 |
| 5.3 / 10.0 | 5.0, 5.1 | 3.6, 2.9 | 10.2 / 18.7 |
| 4.7 / 8.6 | 4.4, 4.6 | | 9.9 / 19.2 |

On 240 servers the pace could not do enough: see performance.md. With 120 cores it sits at its longest interval and the machines are still 75% busy.

## Wrong guesses

- *A share of the processors means the same on any machine.* It does not: see above.
- *At the intended load, a server's cost is its operations.* At a fixed 7 ms, 240 servers used 48 cores at 48,000 a second and 49 to 51 at 96,000. So most of it is a batch's: about a
  millisecond on those machines, whatever it holds. A profile at half the intended rate has sweeping and verifying at 27%, the sync at 12%, sending at 9%, Go's scheduler and
  monitor at 13%, and steps and replay at 36%. Doing a whole batch on one thread would save some of the 13%, but a sync that stalls would then stop the process's collector. Not built.
  With `GOMAXPROCS=1` the servers used 5% less, and the p99 was 211 to 350 ms against 296 to 403.
