# What the mends since ead48d02 cost the peak

> **Current.**

Several mends touch every call: a direct read waits for writes that are dated but not synced, a client bounds its calls in flight, and its checks of answers share one queue. The question was whether the peak had become dearer.

    bin/ledgerwatch-lab bench --shifting --servers 24 --shards 2000 --rate 190000 --duration 60s --timeout 3s

These are three runs of each build, in turns, on a virtual machine with 32 cores of an AMD EPYC and nothing else running. No call failed or was wrong in any.

| | ead48d02 | 103c1a49 |
|---|---|---|
| The servers' µs for each call | 94.4, 84.7, 86.5 | 85.1, 87.7, 84.7 |
| The clients' | 26.5, 26.0, 26.2 | 26.5, 26.3, 25.9 |
| Reads: median, ms | 40.9, 21.0, 21.2 | 22.3, 21.8, 20.7 |
| Reads: p99, ms | 455, 144, 199 | 367, 206, 104 |
| Writes: median, ms | 61.2, 31.2, 31.9 | 34.0, 39.7, 31.1 |
| Writes: p99, ms | 469, 270, 570 | 398, 217, 121 |
| Gets that were direct, % | 99, 99, 99 | 95, 90, 97 |
| Audit traffic, % of the data | 1.8, 1.4, 1.3 | 1.1, 1.1, 1.1 |
| Commitment, % of the data | 52.5, 51.6, 51.6 | 52.7, 53.2, 52.2 |
| Processor time that the host withheld, % | 3.6, 0.4, 1.2 | 1.3, 0.2, 0.4 |

The cost of a call is the same, within the spread. Both builds miss the p99 of 50 ms by far, and the runs differ too much to rank them.

One thing is clearly worse: 3 to 10% of the gets now take the ordered path, against under 1%. The likely cause is [the wait for a dated write](bugs/bug-get-misses-an-earlier-put.md), which declines when a sync is slow. That was [traced later](bugs/bug-slow-sync-heats-a-key.md). No mend was timed by itself here.
