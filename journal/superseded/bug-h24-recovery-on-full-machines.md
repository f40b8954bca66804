# H24: recovery on full machines missed its limits

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Closed by runs on one machine. It has not been run again on separate ones, or with 240 servers. With fewer processors still, the minute is missed: [H118](bug-h118-slow-return-on-full-machines.md).

**How it showed.** Found by the review of fc58454. `blackbox` on eight two-core machines failed four runs of five, on the time to recover alone. After five minutes away at peak load, a firm took 72 s to be trusted and joined.
[coming-back.md](coming-back.md) and the figures have those runs. No answer was wrong, and no write was lost.

**The cause.** [A9](bug-a9-strays-starve-the-gap.md), [H9](bug-h9-refill-thrown-away.md), [H13](bug-h13-follower-blames-its-absence.md), [H23](bug-h23-receipts-wait-after-refills.md) and
[H30](bug-h30-distant-client-after-an-outage.md) each made recovery feed on itself, and are mended. We cannot say which of them those runs met. Nothing more was changed for the runs below.

**The runs** were on a busy 32-core AMD EPYC virtual machine, just after f9012a0, with no limit, load or seed changed.

*Eight hosts, each held to two cores,* once. The load ran on those same 16 cores. All 86 verdicts passed, over 2,344,585 calls, and each of the 17 acts had recovered within 9.4 s of its last step.
The cores were 87 to 96% busy in the first four acts, and about 55% after that, when the rest of the machine had less to do. On one machine the lab makes the cuts, and the act with a full disk is left out.

    bin/blackbox prepare -dir U -hosts 127.0.0.11,127.0.0.12,…,127.0.0.18    # then copy U for each host
    taskset -c 0,1 bin/blackbox host -dir U1 -out DIR -host 127.0.0.11       # and so on, all in the same second
    bin/blackbox watch -dir U -out DIR

*A firm is killed for five minutes:* `comeback --rate 6400 --fault kill --restart-after 5m`, with eight servers and the load on four cores.

| `--duration` | Failed | All trusted and joined | Leading again | p99 after, and calm | Audit lag under 10 s |
|---|---|---|---|---|---|
| 8m | 0 | 29 s | 32 s | 1,523 and 97 ms | Not in the 165 s that were left: 290 s, from 341 |
| 12m | 0 | 30 s | 34 s | 264 and 158 ms | After 152 s |

So the promised minute is kept. The command's own targets are stricter, and both runs miss them: 30 s to lead again, and in the first a p99 of twice the calm one.

**What is left is a lack of processors.** The gaps are replayed once the shards have caught up, and on a full machine that gets a small share of the time, so that callers are served. In the second run the lag then fell
steadily, by 2 s each second. In the first it fell by 1 s each second, and rose again for 25 s near the end, which we did not trace. So a lie of two firms in such a gap can take some minutes to prove.

**Test.** `TestLongComebackShortOfProcessors` is a small run of the same kind. [H38](bug-h38-lag-outlasts-itself.md) made its lag seem longer than it was.

**The cost.** None.
