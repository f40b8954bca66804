# Measuring afresh: the runs behind the page on performance

> **Partly superseded** by [the-last-builds-figures.md](the-last-builds-figures.md): the page now gives later runs.

[The page](../docs/performance.md) has the commands. Each comparison had a fresh machine of 32 cores, and its builds ran in turns. Runs are listed in their order.
*Withheld* is the core-seconds for which the machine waited for its host. No answer was wrong.

## The peak, for a whole minute

| 190,000 a second for 60 s | 700a3bcd | 1fa5a71f |
|---|---|---|
| Withheld | 14; 6; 1 | 5; 2; 2 |
| Answered a second | 114,332; 155,687; 179,567 | 189,058; 189,536; 189,656 |
| Failed | 4,373,784; 1,822,776; 443,579 | 0; 0; 0 |
| Median read, ms | 1,439; 797; 561 | 11.7; 10.9; 11.2 |
| Median write, ms | 1,295; 762; 544 | 21.6; 20.7; 21.0 |
| Reads' p99, ms | The time-out | 163; 55; 49 |
| Writes' p99, ms | The time-out | **488; 166; 142** |
| Servers' µs a call | 174; 127; 114 | 93; 92; 92 |
| The largest server, MiB | 1,106; 1,078; 1,088 | 503; 473; 466 |

**[Runs of 38 s](the-peaks-tail.md) had met the 50 ms, and no run of a minute did.** Most seconds had a p99 of 35 to 45 ms. But each run had a hump between seconds 23 and 32, and a larger one at its end.
We guessed that the index's compactions made them, and that pacing had made those worse. So the next comparison was with the same product less its pacing, whole reservation and small first level. It read `/proc/diskstats` and `/proc/stat` each 2 s.

| For 70 s | Without those three | 5ec25aa2 |
|---|---|---|
| Withheld | 307; 17; 3 | 94; 6; 1 |
| Failed | 610,076; 0; 0 | 0; 0; 0 |
| Median write, ms | 106; 25; 22 | 32; 21; 21 |
| Reads' p99, ms | 3,000; 224; 374 | 273; 42; 33 |
| Writes' p99, ms | 3,000; 294; 499 | 469; 125; 76 |
| Seconds in which the device took over 1 ms for a write | Most of 8 to 60; 42 to 50; 50 to 60 | 26 to 30 and 54 to 64; 30 to 36 and 62 to 70; 36 to 42 and 68 to 70 |

**The guess was wrong.** Both builds have the humps, and they end by themselves. On a calm host each large one came while the device took 1.4 to 21 ms for a write, in place of 0.25, mostly with no more bytes than at other times.
The bursts of bytes each 14 s, which we take for compactions, came apart from those, with a p99 of up to 98 ms. Why the device stalls was not found. Its host may be writing back a cache.

## Failures at 127,000 calls a second

Each trouble had a fresh union, but one union lost three firms in turn. The cut came after `calm 4`. To save time the earlier build played only three scripts.
The first pair of runs had a starved host, and in both, one union failed calls before any trouble. A wait over 5 s is a failure.

| | 05762c7a | 00c30655 |
|---|---|---|
| Withheld, as a share | 32%; 4%; 0.1% | 24%; 2%; 0.03% |
| A firm dies: longest wait, ms | Over 5,000; 688; 425 | Over 5,000; 589; 458 |
| A second dies | Over 5,000; 2,752; 1,835 | Over 5,000; 3,014; 1,835 |
| A third dies, and all return: seconds until no call fails | Over 10; over 10; 5 | Over 10; 6; 4 |
| Failed in that script | 2,024,422; 390,613; 303,962 | 1,631,777; 472,257; 269,045 |
| Cut one way: longest wait, ms | 526,291 failed; 1,015; 884 | Calls failed, but their count was lost; 917; 917 |
| Frozen | | 162,427 failed; 950; 884 |
| Restarted | | 322,107 failed; 458; 344 |
| A link flaps | | 360; 278; 311 |
| A slow server: seconds until all is normal | | 9; 8; 8 |
| Failed meanwhile | | 114,405; 41,095; 0 |
| All die, and seven start: seconds until no call fails | 7; 5; 6 | 5; 5; 5 |
| Failed in that script | 324,013; 92,952; 51,115 | 271,389; 113,533; 165,199 |

**The later build fails more calls as stopped shards return.** These are the failures in the worst second after a start, of 127,000, without the starved runs.
The last column ran alone, with `calm 3 all-die 2 seven-start 8 second-dies 5 third-dies 5 start 7`, and has [the mends for pauses](bugs/bug-h1760-h1763-refused-after-a-pause.md). We suspect [the new refusals](refusing-at-once.md), but have not shown it.

| | 05762c7a | 00c30655 | 7c472667 |
|---|---|---|---|
| Seven firms start | 14,691; 5,095 | 74,448; 105,257 | 65,202; 120,594; 91,264 |
| Three firms return | 68,282; 41,445 | 127,000; 110,193 | 100,279; 76,043; 99,315 |

In those last runs no call failed from 5 s after either start, and the second firm's death held calls for 1.8 to 1.9 s.

## Gateways and payments

These are of 7c472667, with 19, 3 and 3 core-seconds withheld. **They compare with nothing:** the `compare` of 05762c7a refused the command, as it has no `-timeout`, and it was given no payments.

| Offered through gateways | Median read, ms | Median write, ms | Writes' p99, ms |
|---|---|---|---|
| 100,000, to warm up | 13.7; 9.2; 9.9 | 25.2; 17.8; 19.1 | 306; 61; 90 |
| 100,000 | 9.5; 8.6; 9.8 | 18.8; 16.6; 19.1 | 73.5; 50.0; 54.0 |
| 30,000 | 3.5; 3.2; 3.6 | 7.3; 6.7; 7.4 | 19; 15; 22 |
| 6,400 | 1.1; 1.0; 1.2 | 3.1; 2.8; 3.3 | 7.5; 6.1; 7.3 |
| 400,000 | 2,880; 2,374; 2,470 | 2,939; 2,404; 2,511 | The time-out |
| 30,000 again | 3.9; 3.8; 3.5 | 8.1; 7.8; 7.2 | 25; 26; 18 |

Calls failed only at 400,000: 790,192; 457,302; and 473,159. Meanwhile 152,308; 197,309; and 199,691 were served a second.

| Accounts, for 10 s | Made a second | Failed | Median, ms | p99, ms |
|---|---|---|---|---|
| 8 | 4,952; 4,954; 4,965 | 0; 0; 0 | 92; 75; 76 | 179; 123; 137 |
| A million | 8,918; 9,827; 9,838 | 1,436; 0; 0 | 1,304; 259; 266 | 5,001; 474; 615 |
| 8, with a stall, for 7 s | 4,747; 4,765; 4,780 | 1,415; 1,350; 1,225 | 86; 76; 73 | The time-out |

Of the payments that named no stalled shard, 99.58%, 99.68% and 100% were made.

## Ten million keys

This is one union of 21afaa93, `up --servers 24 --shards 2000`, on a host that withheld 6%. The keys took three minutes and 49 GB. Values have 8 bytes.

    for i in {0..9}; do bin/manykeys -dir DIR -prefix k$i -keys 1000000; done

| Eleven pages of 1,000 | Median, ms | Slowest, ms |
|---|---|---|
| At once after each million was written | 108; 113; 130; 213; 181; 217; 150; 222; 245; 279 | 259 to 539 |
| Then with `-puts 0`, in k0, k4 and k9 | 136; 114; 128 | 212; 150; 153 |
| Then in three tags, like `-prefix '{a}' -keys 5000` | 11.8; 13.3; 11.4 | 19; 24; 26 |

So the median meets 200 ms at rest, but not just after heavy writes.

## Against the first version

`bench --servers 24 --shards 2000 --rate 40000 --duration 10s --timeout 3s`. **The host was starved, and unevenly, so these runs measure no gain.** The last run's share includes the ten million keys.

| | 507c4ca | 21afaa93 |
|---|---|---|
| Withheld, as a share | 44%; 35%; 29% | 60%; 35%; 6% |
| Failed | Stopped after 32 s, with no report; 0; 0 | 23,937; 0; 0 |
| Median read, ms | None; 74; 144 | 320; 17; 4.6 |
| Median write, ms | None; 74; 143 | 484; 43; 8.4 |
| Worse p99, ms | None; 580; 999 | The time-out; 113; 24 |
| Servers' µs a call | None; 363; 340 | 246; 299; 357 |
