# Ten minutes under load

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The figures are of the first design.

No run of 24 servers had lasted long enough to release history or free a file. These did, on a 32-core AMD EPYC virtual
machine with 128 GiB and 79 GB of free disk that ran nothing else. Its memory had been touched once beforehand, and one server
was profiled for 32 s of each long run.

    ledgerwatch-lab bench --servers 24 --shards 2000 --rate 100000 --duration 10m --retention 35s --timeline seconds.jsonl

One run each, the first on a different machine of that kind. The others were measured before the two changes were rebased, on b6f9d2c. No operation failed, and no answer was wrong.

| | c12e967 | ce82845 | ce82845, 100 s with an hour's retention |
|---|---|---|---|
| Worse of read and write p99, ms | 260 | 77 | 47 |
| p99 of the worst second, ms | 1,441 | 155 | 55 |
| Slowest request, ms | 2,045 | 272 | 119 |
| Server µs an operation | 189 | 200 | 165 |
| Worst audit lag, s | 2.9 | 2.5 | 2.5 |
| Largest server, MiB | 719 | 668 | 830 |
| Bytes written an operation | 2,903 | 2,857 | 1,779 |
| Disk in use at the end, GB | 41 | 42 | 15 |

**The problem** was a spike every 9 s, and later every 4 s or so, between seconds whose p99 was 43 to 50 ms. The first guess was
the collector of files, since the disk's writes leapt from 200 to as much as 780 MB/s. But the spikes began before anything had been
released. Nine seconds is a quarter of the retention, after which a quiet shard closes its segment, and witnesses release in
eighths. Every shard counted from the same start, so all did these things in the same second. With an hour's retention that
would first have come after fifteen minutes.

**The change** gives each shard its own turn within each period (904a978), and has collectors take smaller steps at varying
times (ce82845). The two were not measured apart, and other commits lie between the runs. The work is spread, not saved:
the best seconds got a few milliseconds worse, and the cost 6% higher.

**What is left.** With so short a retention nearly every second misses 50 ms. Servers went from 19 cores in the fourth minute to 21 in
the tenth, and the median second's p99 from 57 to 75 ms. One profile of the first run suggests why: records outgrow the cache, and are
looked up in the index. A server's memory had nearly levelled off. With an hour's retention it had not clearly done so by 100 s.
