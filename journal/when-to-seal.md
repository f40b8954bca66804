# When to close a seal

## The problem

A seal costs a signature and a sync, and a verification and a wake-up at each of a dozen receivers, whatever it covers.
In the baseline's profile, system calls (17%), verification (12%) and the scheduler (7%) were the largest items, so
fewer and larger seals looked like the first thing to try.

## Options

Three runs of each, taken in turn on the baseline's machine, with the baseline's command and with
`ledgerwatch-lab bench --rate 100 --duration 4s`.

| | At least 2 ms apart (507c4ca) | By load, up to 5 ms (34c5662) |
|---|---|---|
| 40,000 a second: server µs an operation | 481, 439, 466 | 465, 455, 483 |
| 40,000 a second: read p99, ms | 115.5, 67.9, 48.3 | 50.6, 54.6, 39.7 |
| 100 a second: read median, ms | 4.4, 4.6, 4.6 | 3.6, 3.5, 3.7 |
| 100 a second: read p99, ms | 7.5, 7.5, 8.0 | 6.2, 5.9, 5.8 |

The second waits 0.4 ms for each frame that the last seal answered; clients space their batches likewise, up to 3 ms.

## The wrong guess

**It saved no processor time.** The likely reason is that a server seals only when its last sync has finished, and with
24 servers on one disk that already spaces seals about as widely; sync times were not measured. The difference in p99
under load is within the noise of that disk. The rule is kept because it answers a lone client a millisecond sooner.

What the profile points to instead: the disk takes about 4.8 KB for each operation (193 MB/s at this load, of about
330 that it can do), and the replica and its two replays take a third of the processor time, with no hot spot. Asking
only one follower for a read's round would cut both.
