# The last build's figures: every run behind the page on performance

> **Partly superseded** by [speed-with-dated-gets.md](speed-with-dated-gets.md): [the failures](failures-with-dated-gets.md) were measured again too.

[The page](../docs/performance.md) had figures of several builds, so it was measured again. It has the commands. Each section below had a fresh 32-core AMD EPYC virtual machine, with no run to warm it up.
Runs are listed in their order, none was left out, and no answer was wrong. *Withheld* is the core-seconds for which the machine waited for its host. A failed call counts as the time-out.

8483ca3d and 0157e996 have the same product code. 9eec1d2d adds a mend of two lines in the client. Later commits were not measured.

## Steady load: 0157e996 in turns with 63a61d31

| | 63a61d31 | 0157e996 |
|---|---|---|
| Withheld in the whole turn, of about 3,300 | 262; 15; 2 | 32; 5; 2 |
| **The peak, for 60 s:** failed | 671,178; 0; 0 | **418,683**; 0; 0 |
| Median read, ms | 194; 26.7; 23.9 | 29.0; 19.0; 18.8 |
| Median write, ms | 243; 41.8; 45.2 | 50.1; 27.4; 27.8 |
| Reads' p99, ms | 3,000; 189; 130 | 3,000; 47; 54 |
| Writes' p99, ms | 3,000; 293; 142 | 3,000; 74; 141 |
| Servers' µs a call | 105; 101; 101 | 92; 86; 87 |
| `audit_ratio`, % | 2.5; 1.6; 1.5 | 2.5; 1.0; 1.1 |
| `commitment_ratio`, % | 56.6; 58.6; 59.6 | 52.6; 51.1; 51.3 |
| Bytes written a call | 2,031; 2,096; 2,073 | 2,084; 2,214; 2,224 |
| The largest server, MiB | 508; 503; 488 | 569; 490; 503 |
| **Thin, at 38,000:** median read, ms | 15.2; 7.3; 6.5 | 8.6; 7.5; 7.0 |
| Median write, ms | 28.0; 13.1; 11.4 | 14.6; 13.1; 11.7 |
| Worse p99, ms | 246; 24; 21 | 30; 28; 27 |
| Servers' µs a call | 457; 430; 417 | 380; 370; 338 |
| **Light, at 6,400:** median read, ms | 0.8; 0.8; 0.8 | 2.0; 1.9; 1.8 |
| Median write, ms | 2.8; 2.7; 2.5 | 4.7; 4.4; 4.0 |
| Worse p99, ms | 6.9; 6.7; 5.9 | 8.0; 7.4; 7.2 |
| Servers' µs a call | 966; 933; 903 | 653; 625; 617 |
| **One shard, offered 80,000:** served a second | 31,518; 34,853; 35,190 | 50,433; 58,259; 49,353 |
| Refused, of 640,000 | 377,762; 349,198; 346,668 | 218,696; 156,675; 231,444 |

- In the two calm turns the peak costs 14% less than at 63a61d31, and its median write is over a third shorter. Its p99 still misses 50 ms.
- **The peak's first run failed 3.7% of its calls,** though the host withheld only 1%. Its p99 rose from second 26 on, and was the time-out in seconds 44 to 50. The device was not watched, so we only suspect [its stalls](the-peaks-device.md).
- **The light load waits longer than at 63a61d31,** by 1 ms for a read and 1.7 ms for a write, and costs a third less. The thin load's p99 is 4 to 6 ms longer.
- **One shard no longer carries 80,000 a second,** as an earlier build did with a p99 of 293 ms (203). The target is 30,000 on even keys, which was not run. 63a61d31 had lost that speed already, and we have not looked for the commit.

## Gateways and payments: 0157e996 in turns with etcd and 63a61d31

A turn of etcd and of 63a61d31's payments had 5, 251 and 235 core-seconds withheld, of about 3,300. One of 0157e996 had 41, 319 and 259, of about 4,900. Nearly all of those 41 fell in the run with a stall.

| Offered | Median read, ms | Median write, ms | Worse p99, ms |
|---|---|---|---|
| Ledgerwatch: 100,000, to warm up | 9.3; 18.2; 18.6 | 16.4; 30.9; 31.5 | 46; 88; 87 |
| 6,400 | 2.1; 2.8; 2.6 | 4.7; 6.2; 5.8 | 7.8; 12.9; 10.9 |
| 30,000 | 3.0; 4.4; 4.4 | 6.1; 9.9; 9.7 | 14.5; 21.9; 20.7 |
| 50,000 | 4.1; 7.1; 7.3 | 8.7; 14.5; 14.4 | 21; 29; 30 |
| 100,000 | 9.5; 18.6; 16.9 | 16.2; 33.1; 31.6 | 37; 79; 64 |
| 400,000 | 2,552; 3,000; 3,000 | 2,593; 3,000; 3,000 | The time-out |
| 30,000 again | 3.7; 6.3; 6.0 | 7.1; 11.9; 11.2 | 17; 30; 29 |
| etcd: 30,000, to warm up | 9.0; 13.3; 10.4 | 6.8; 10.3; 8.0 | 26; 33; 30 |
| 6,400 | 3.4; 4.5; 4.2 | 3.0; 3.8; 3.7 | 11.8; 14.0; 13.5 |
| 30,000 | 8.5; 11.6; 10.1 | 6.3; 8.9; 7.7 | 24; 31; 29 |
| 50,000 | 14.0; 22.2; 25.3 | 11.0; 17.9; 20.9 | 77; 416; 129 |
| 65,000 | 555; 633; 518 | 469; 520; 409 | 1,179; 1,532; 1,566 |

Calls failed only at 400,000: 489,356; 1,210,762; and 1,133,497. Meanwhile 197,393; 99,013; and 108,241 were served a second. Offered 65,000, etcd served 56,328; 50,230; and 52,110.

| Accounts | Build | Made a second | Failed | Median, ms | p99, ms | Servers' µs each |
|---|---|---|---|---|---|---|
| 8 | 63a61d31 | 4,965; 4,930; 4,929 | 0; 0; 0 | 99; 173; 166 | 223; 332; 339 | 3,813; 3,536; 3,559 |
| | 0157e996 | 4,974; 3,272; 4,934 | 0; **3,973**; 0 | 58; 423; 108 | 202; 5,009; 349 | 3,578; 4,910; 3,294 |
| A million | 63a61d31 | 8,832; 7,905; 7,640 | 0; 14,577; 17,294 | 1,093; 1,287; 1,243 | 2,265; 5,001; 5,001 | 2,477; 2,555; 2,619 |
| | 0157e996 | 8,967; 6,511; 5,775 | 0; **28,473; 36,057** | 613; 1,558; 1,775 | 1,452; 5,001; 5,001 | 2,470; 2,987; 3,115 |
| 8, in batches | 0157e996 | 29,609; 18,111; 22,440 | 0; 74,880; 0 | 118; 2,049; 1,444 | 190; 5,001; 3,701 | 679; 892; 800 |
| 8, with a stall | 0157e996 | 3,961; 3,924; 4,513 | 3,055; 3,070; 2,336 | 489; 532; 266 | The time-out | 5,627; 6,425; 5,426 |

**On a crowded host, payments fare worse than at 63a61d31,** with as much withheld or less. On the calm one their median is about 40% shorter.
Of the payments that named no stalled shard, 93.8%, 95.5% and 96.9% were made, where [7c472667 made 99.6% or more](measuring-afresh.md#gateways-and-payments) on a calm host. Neither was traced.

## Failures and overload: 9eec1d2d

The scripts had 109, 10 and 14 core-seconds withheld, of about 2,850. The return and the overload had 5, 4 and 6, of 2,400. One union lost the three firms in turn, and each other trouble had its own.

| | Runs |
|---|---|
| A firm dies: the slowest call, ms | 507; 409; 458 |
| The highest p99 of the next five seconds, ms | 155; 49; 51 |
| A second dies: the slowest call, ms | 2,621; 2,228; 2,097 |
| A third dies, and all return: failed | 842,290; 428,246; 425,565 |
| Failed in the worst second after the return, of 127,000 | 127,000; 104,675; 124,052 |
| Failed in the tenth second after it, which was the last | **43,311**; 0; **1,172** |
| Frozen: the slowest call, ms | 1,441; 983; 1,015 |
| Restarted | 655; 507; 475 |
| A slow server | 819; 720; 884 |
| A dead firm returns: the slowest call, ms | 547; 468; 440 |
| All shards are home after, s | 18.6; 18.5; 18.5 |
| The p99 before the death, ms | 52; 41; 51 |
| The p99 from the return on, ms | 61; 61; 66 |
| 190,000 for 8 s: worse p99, ms | 50; 53; 54 |
| Then 570,000: served a second | 289,309; 307,090; 293,544 |
| Refused | 2,120,118; 1,926,975; 2,059,788 |
| Not sent by the load | 69,941; 88,508; 103,210 |
| Refusals' p99, ms | 167; 138; 154 |
| Then 127,000: worse p99, ms | 45; 41; 41 |

No other call failed. **Three firms' return is slower than [it was](measuring-afresh.md#failures-at-127000-calls-a-second),** when failures ended after 4 to 6 s on calm hosts. The two builds were not run in turns.
These runs ended too soon to show when the failures end, so that script ran on another machine with `start 25` in place of `start 10`.

| | Runs |
|---|---|
| Withheld, of about 1,700 | 153; 135; 31 |
| A firm dies: the slowest call, ms | 655; 655; 442 |
| The highest p99 of the next five seconds, ms | 327; 73; 63 |
| A second dies: the slowest call of the next three seconds, ms | 3,670; 3,670; 2,359 |
| Failed, of those due in the three seconds before the third death | 79,539; 4,526; 0 |
| Failed in all | 1,657,237; 1,223,259; 726,739 |
| Failed in the worst second after the return | 115,908; 124,107; 111,328 |
| In the tenth | 32,469; 20,079; 18,439 |
| In the 25th, which was the last | **50,281; 34,833**; 72 |
| Refusals' p99, ms | 4,850; 4,686; 4,882 |

**With 8 to 9% withheld, the union showed no sign of recovering under this load.** With 2% withheld it had nearly recovered after 20 s. Most failures were refusals for overload. The cause was not traced, and we did not try whether less load ends it.

**63a61d31 does the same.** These are three more turns of that script, with 4c129b5f. The host withheld up to 3% in the first turn, and under 1% in the others.

| | 63a61d31 | 4c129b5f |
|---|---|---|
| Failed in all | 883,128; 388,531; 418,627 | 619,397; 455,769; 461,659 |
| The last second after the return in which any call failed | The 25th, which ended the run; 24th; 14th | 25th; 22nd; 7th |
| The p99 in the 25th second, ms | The time-out; 1,703; 622 | 1,179; 409; 311 |

## Watches, pages, one shard and idle servers: 8483ca3d

The host withheld 7, 6 and 1 core-seconds, of about 1,500. The first run of the watchers was the machine's first load.

| | Runs |
|---|---|
| A change's median delay, ms | **3,068**; 192; 176 |
| Its p99, ms | **3,848**; 296; 270 |
| The writes' p99, ms | 645; 93; 81 |
| The median page, and the slowest, ms | 61, 138; 66, 95; 65, 101 |
| The same within a tag | 16, 19; 16, 43; 16, 23 |
| One shard, offered 80,000: served a second | 48,934; 41,832; 49,654 |
| Failed, of 640,000 | 236,043; 293,379; 226,935 |
| An idle server over 8 s, per cent of a core | 2.08; 1.85; 1.91 |

## Earlier figures that were not measured again

These stood on the page, and are of earlier builds. Each is the worst run, with the best in brackets. The first three omit one run of three, whose host withheld 24%.

| What | Command | Result |
|---|---|---|
| A firm is cut one way | `failures.sh calm 4 mute 5` | Calls waited 0.92 s |
| A link flaps | `flap 8` | Calls waited 0.31 s (0.28) |
| All are killed, and one firm stays down | `all-die 2 seven-start 12` | Calls failed until 5 s after the start |
| A firm returns after five minutes, once, at 10,000 a second on eight servers and four cores | `bench --victim f1 --restart-after 5m --value-size 512` | Home in 56 s, with a p99 of 264 ms against 94 |
| A rogue for an hour, among five servers | [Its entry](failures-at-the-peak.md) | In 99.3% of the seconds no call took over 1 s |
| Watches through gateways of 64 shards | [Their entry](many-keys.md) | 99% of the changes arrive within 278 ms (266) |
| Watchers beside the peak's mix | `bench --keys 20000 --rate 100000 --watchers 8` | Servers spend 4% (2%) more on each call, and the writes' p99 rises from 35 ms (30) to 66 ms (58) |
| A page among ten million keys | [manykeys](measuring-afresh.md#ten-million-keys) | 136 ms (114) at the median, and 279 ms just after the writes, against a target of 200 |
| Payments whose records have the payer's tag | `--tagged` | [About 30% cheaper](what-a-payment-costs.md) |
