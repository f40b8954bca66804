# What the Go client costs

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Partly superseded by [batch-interval.md](../batch-interval.md) and [gateway-pipeline.md](../gateway-pipeline.md): the fixed 3 ms, the kernel's timer and writing receipts ahead of their sync have gone.

## The problem

On one machine the load generator shares the servers' cores, and an operation's wait includes whatever its client adds. At 190,000
operations a second the generator and its eight clients took 23 to 35 µs an operation, which is up to six and a half cores.
Drawing, making and checking operations were a tenth of that. The rest was the client.

## How it was measured

    ledgerwatch-lab bench --servers 24 --shards 2000 --rate 190000 --duration 12s

The servers were stand-ins: one process that signs real replies every 6 ms, holds them for two more seals, and confirms every
report. It is not in the repository. A median of 18 ms is theirs. The machine was a 32-core AMD EPYC virtual machine, of which
16 cores were used, **shared with other work**. A crowded client's beats stretch and its cost falls, so only runs made together can be compared.

| | µs an operation | Median and p99, ms |
|---|---|---|
| 8f8b876, the start, on 8 processors; load average 7 | 34.5 | 20.5, 133 |
| 5722772; load average 7 | 26.1 | 21.9, 70 |
| 7d7ddb6, beats alone; load average 17 and 26 | 26.3, 20.8 | |
| 31e7877, in turn with those | 22.4, 19.8 | |

With half the rate and half the clients, which the stand-ins carry easily, 1389fda had a median of 20 to 21 ms and a p99 of 30 to 34.
**The aim of 15 µs was missed.**

## The slowest percentile

Whatever stops a client's one goroutine for a hundredth of the time sets the p99.

- **Reports.** A client reported to all 24 witnesses in one tick, and all their verdicts came back together. By the profile that
  was about 40 ms in every 1.5 s (arithmetic). It now stops after the witness that brings a tick to 1,024 receipts, so the rounds spread out and stay so.
- **Status.** To find its oldest receipt a client walked all of them, and the bench and a gateway ask every second. Each queue now knows its oldest.
- **The disk.** Receipts were written on that goroutine. They are now written as often, on another. And each second's file went to the disk
  at its sync, in the way of the servers'. In a script with three writers that sync every 5 ms beside eight such files of 3.5 MB, their p99 was 1.1
  and 1.4 ms alone, 3.4 and 4.6 beside syncs, and 2.0 and 2.1 when the kernel was asked to write as the bytes came (5722772). Deleting the files made no difference.
- **The collector** has idle processors mark, and those do not look at timers. In one traced run, every gap of over 12 ms between beats fell in a collection. See below.

## The mean

- **Beats** (7d7ddb6). With twelve operations under way a client wakes once in 3 ms, hears every reply, verifies their seals as a
  batch and sends all that was started. The generator wakes with it. Waits still count from the schedule.
- **One verification for a process** (`Config.Beside`). A server's seal covers its replies to all clients. Each client still computes the
  root from its own replies, and only the check of the signature on that root is remembered. Gateways are separate processes and get nothing from it.
- **Fewer cold lines** (31e7877). The profile's slowest lines were all loads from memory: two maps to vet a reply, one to file its
  receipt, and three lists that were allocated anew. A shard now keeps those answers, and the start of its lists, beside its other fields.
- **Huge pages** gave 26.4 and 27.2 µs against 26.8 and 26.2. Not kept.

What is left is flat: writing to 24 sockets a beat 15%, reading them 11%, decoding and hashing replies 12%, verifying 7%, holding and reporting
receipts 13%, starting and finishing calls 17%, the generator 4%. A third is a beat's fixed cost, which a longer beat would trade for latency.

## A wrong guess: the kernel's timer

Go sleeps in whole milliseconds, so a beat of 3 ms came every 3.4, and one of 6 later still. 114b017 woke beats with a `timerfd`, and kept
Go's timer a millisecond behind it in case. That made everything dearer. The runtime's monitor thread sleeps until Go's next timer, and if
a system call wakes it sooner, it looks every 20 µs for the next fifty times. Setting both for the same instant keeps it calm. Side by side, with
`compare -servers 4 -connections 1 -rate 7000`:

| | Server µs an operation | The monitor's part | Median, ms |
|---|---|---|---|
| Go's timer (84c9f22) | 178 | 5 | 26.9 |
| The kernel's first (114b017) | 204 | 20 | 25.5 |
| Both at once (1389fda, kept) | 180 | 5 | 25.4 |

In three more runs of the first and the last, the cost was the same and the median 2.3 to 2.6 ms shorter. A processor that is marking for the
collector does look at files, so such a beat also comes during a collection.
