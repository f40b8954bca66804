# What a plain call costs a gateway, in the third design

> **Current.**

## The problem

Through gateways the union should carry twice etcd's rate on one machine, and the gateways take two fifths of its processor time.

The profile of a call over etcd's API is flat: the session and its sending 34%, reading and checking replies 23%, and HTTP/2 with protobuf 27%. It makes under 0.4 system calls.
One over HTTP/1 costs two to three times as much. It makes about five system calls, wakes two goroutines of Go's server, and carries a receipt of about 2 KB, which takes 13% to encode and 4% more for Go to search for newlines.

## Each change by itself

One gateway of eight servers and 16 shards, on three cores of a **busy** machine, three runs of 8 s in turn. HTTP had 256 callers that each waited for their answers, with 79% gets and 21% puts of 1 KiB. That driver is not in the repository.
etcd's API had `compare -endpoints … -connections 1 -rate 8000`. The counts are exact, and the times are not.

| Change | What it counts | µs a call over HTTP | Over etcd's API |
|---|---|--:|--:|
| None | A collection for each 550 calls over HTTP | 173 to 190 | 56 to 60 |
| Let 64 MiB more garbage gather | One for each 3,300 | 154 to 164 | 50 to 56 |
| And socket calls that bypass the scheduler, for HTTP too | | 148 to 181 | |
| And one write for an answer | No call fewer | 171 to 181 | |
| And fewer copies of receipts and bodies | 2.6 KB less allocated, of 16 | 146 to 165 | |

The socket calls show no gain here. They stay because they cost one line, and [gained a fifth](gateway-pipeline.md) at the other door on a quiet machine.

The single write was a wrong guess at first, and was taken out: answers fitted the server's 4 KiB. With direct reads most no longer did, and it came back.
It then saved 0.7 of 5.1 system calls, and took 103 to 145 µs against 127 to 166.

## Together, beside etcd

    compare -systems ledgerwatch -rate 100000 -keys 20000 -duration 6s -shifting

Eight servers and their gateways, with the load, on one quiet 32-core machine. 651bf96a ran three times in turn with itself less the garbage, the socket calls and the single write. Only the first bears on etcd's API.

| Offered | | Answered a second | Median read, ms | Worse p99, ms | Gateways' µs | With servers |
|--:|---|--:|--:|--:|--:|--:|
| 50,000 | etcd, six runs | 49,500 to 49,900 | 11 to 49 | 36 to 497 | | 281 to 289 |
| 100,000 | Before | 86,200 to 99,300 | 42 to 733 | 237 to 1,531 | 63 | 145 to 171 |
| 100,000 | After | 96,700 to 98,800 | 35 to 46 | 229 to 249 | 55 to 58 | 140 to 144 |
| 150,000 | Before | 108,000 to 128,000 | 342 to 902 | 1,318 to 2,585 | 50 to 58 | 123 to 144 |
| 150,000 | After | 124,000 to 127,000 | 403 to 493 | 1,234 to 1,615 | 45 to 46 | 122 to 123 |

The host was short of processors in the first round, which has etcd's worst figures and those of "before". etcd kept 50 ms in three runs of six.
So a call costs half what it costs etcd, and the union answers twice etcd's rate, **but not within 50 ms.**

## More processors to spare

We guessed that the tail came from gateways that run on too few processors. So 97049b87 ran three times in turn with a copy whose `full` and `roomy` were 0.5 and 0.3, and not 0.85 and 0.65.
At 100,000 a second the p99 was 307 to 1,194 ms against 280 to 1,359, and a gateway took 51 to 55 µs against 48 to 49. Neither kept 50 ms at 75,000.
The host was short of processors throughout, so this settles nothing about the tail. The change was not kept.

## The load's own cost

The figures above leave out `compare` itself, whose gRPC client costs more for a call than a gateway does. It ran on all 32 processors. It now takes a third of them, for either system.
08a2bae0 ran three times in turn with that change, at 100,000 a second for 14 s.

| Processors for the load | Its µs a call | Answered a second | Worse p99, ms | Seconds that processors waited for the host |
|--:|---|---|---|---|
| 32 | 79, 70, 67 | 69,600, 84,800, 90,400 | 6,472, 3,416, 2,327 | 308, 223, 165 |
| 10 | 57, 58, 60 | 97,000, 99,500, 93,300 | 1,396, 433, 1,171 | 198, 133, 163 |

A run used about 300 s of processor time, so the host withheld a third or more of what was wanted, and the waits say little. These runs of 5 s had a calmer host:

| Servers | Processors for the load | Its µs a call | Median read, ms | Worse p99, ms | Gateways' and servers' µs |
|--:|--:|---|---|---|---|
| 8 | 32 | 83, 75, 74 | 111, 52, 49 | 582, 210, 216 | 133, 130, 132 |
| 8 | 10 | 67, 64, 65 | 21, 38, 24 | 85, 143, 104 | 149, 142, 149 |
| 16 | 32 | 67, 67, 66 | 145, 146, 170 | 514, 398, 429 | 162, 158, 161 |
| 16 | 10 | 59, 58, 59 | 57, 120, 77 | 237, 462, 307 | 166, 163, 164 |

So about 21 cores are busy, not 14. Half of the tail came from the load's own process, and more servers make it worse.
The change is to the measurement, and makes the union no faster.
Ten processors can offer about 170,000 calls a second. etcd was not measured again.

We also suspected one full goroutine. In a profile at 14,000 a second on a crowded machine, a server's main goroutine and its syncs had 45% of its time, and a gateway's session under a quarter.
The eight servers were within 14% of each other. If those shares hold at 100,000, the first needs half a core and the second a sixth. So that is unlikely, and **the rest of the tail is unexplained.**

## Not tried

The archive of receipts, which is off by default, was not profiled. An answer over HTTP with no receipt would save about a sixth, but every answer is promised one.
