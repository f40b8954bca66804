# A gateway's signatures, one busy shard, and full servers

> **Current.**

## The problem

Among 240 servers a gateway sends each about 25 calls a second. So nearly every reply has a frame and three seals of its own. Since [gets are dated](dated-gets.md), that is so for all calls, and no longer only for writes.
In the large run at de848ec4 a gateway took 0.8 to 1.0 core for 5,938 calls a second. Signatures were a third of that, and reads of empty sockets 29%.

Unless it says otherwise, every figure here is from six cores of a 32-core AMD EPYC whose load average was 100 to 160. Only figures side by side can be compared.

## Where the time goes

One gateway by etcd's API, from `perf record`. The union of 96 servers was sent 2,000 calls a second, with the gateway's rounds fixed at 6 ms. Both of its columns have sweeps that skip empty sockets, and the sampled seal.

| Share of the gateway's time, % | 8 servers, 17,000 a second, de848ec4 | 96 servers, four sweepers | One sweeper |
|---|--:|--:|--:|
| Checking signatures | 9 | 20 | 17 |
| Waking for sweeps, reading and decoding replies | 17 | 17 | 14 |
| The session, with the callers' endings | 29 | 14 | 15 |
| Writing to servers | 8 | 8 | 9 |
| HTTP/2 and protobuf | 27 | 22 | 22 |
| The scheduler | 5 | 10 | 11 |
| **All, µs a call** | **44** | **221, 238** | **209, 223** |

A call allocates 9 to 11 KB in 47 objects. The frame is 13% of that, the library's batch 16%, and nothing else over 6%. It passes between goroutines four times: to the session, to the writer of frames, back from the sweeper, and to the connection's writer. In rounds, many calls share each of those wake-ups.

The session's goroutine seldom stalls. With 2,000 shards a tick took under 4 ms, and the look at the status 3 ms each second. A collection takes 8 to 12 ms of a lone processor every 3 to 5 s, and 30 to 100 ms while a second of calls is in flight.

## Each change's own gain

`go test ./internal/session -run - -bench ThinGet` times a client's work for a get among 240 servers, without the network.

| | Checks a get | µs a get, in three runs | Allocated |
|---|--:|---|--:|
| Two replies in a sweep, as each of four sweepers found | 3 | 104, 105, 99 | 13.9 KB |
| Eight, as one sweeper finds | 3 | 86, 88, 81 | 13.0 KB |
| And the leader's seal only sampled | 2 | 59, 67, 67 | 10.6 KB |
| The same with 32 in a sweep | 2 | 61, 60, 62 | 10.7 KB |

**The leader's seal is sampled** on a get that wants no receipt ([seals.go](../internal/session/seals.go)). Direct reads have always done so. The link shows that the leader has said it, and the seal would only convince a third party.
The followers' seals come through the leader, so both are checked. One would not do: the leader and the other follower could have closed the epoch. Beside a stand-in all three are checked, since two colluders could then give a false result.
It gains nothing for writes, for HTTP's gets, which come with receipts, or for the Go client's default. While any get of the last second has wanted a receipt, all seals are checked as before.

**One sweeper** replaces up to four. They each woke four times a round, to check a handful of signatures. A signature costs 28 µs alone, 24 among four, 20 among eight and 16 from sixteen on.
The sweeper now hands each 48 to another goroutine and reads on, so a busy client still uses several processors. On real processes it gained 5 to 6%, as the first table shows, and nothing that could be told from noise with 48 servers.
With 96, which overloaded their four cores, its p99 was worse in both runs: 1,282 and 902 ms against 560 and 597. With 48 it was 256 and 221 against 278 and 253.
One goroutine now reads and decodes all replies. By arithmetic that bounds a client at about 60,000 thin replies a second, which is about what its session can take.

## What failed

**[A table for each key](tables-for-keys.patch).** [An earlier try](gateway-pipeline.md) had gained nothing in batches, and we guessed that its tables were to blame.
This one is a signed comb of 60 KiB, on the field arithmetic of `filippo.io/edwards25519`. It needs 64 additions and seven doublings, decompresses nothing, and leaves whatever it does not accept to the library.

| µs a signature, 240 keys in turn | Alone | Among 16 |
|---|---|---|
| The library | 33, 32, 28 | 16, 17, 18 |
| Combs | 21, 19, 25 | 18, 18, 22 |

We had counted 14 ns for a multiplication, and it takes 19. The library's additions use AVX2, and its types for that are private.

**Not built.** With AVX-512's 52-bit multiplications a comb should take about 3 µs, by arithmetic. That would be our own cryptography in assembly.
Followers could give each client a keyed hash beside the seal, which would spare a get's other two checks. That needs keys for each pair, new frames, and more work at the servers, which cost three times what gateways do.

## Through gateways at 135,000 a second

**The p99 is still over 50 ms there.** These are runs of `compare -shifting` for 4 s each, on a 32-core AMD EPYC that ran nothing else. Each cell is the reads' median and p99 in ms, and the writes' were alike.
The host withheld at most 2% of each. Three more turns of the later build are left out as void, as it withheld 7 to 49%.

| Build, and processors of each server and gateway | Rounds as chosen | Both 12 ms | Both 6 ms | Gateways' 3 ms |
|---|---|---|---|---|
| de848ec4, eight | 38, 260; 32, 85 | 42, 84 | 35, 249 | 40, 72 |
| The same, the load on 16 processors and not 10 | 34, 65; 35, 69 | 41, 76 | 26, 59 | 37, 68 |
| The same, the load on 7 | 26, 63; 26, 69 | 40, 81 | 25, 60 | 34, 70 |
| de848ec4, two | 22, 63; 25, 79 | 33, 63 | 22, 55 | 29, 63 |
| With the changes above and the servers' of that day, three | 25, 53 | | 31, 83 | |
| The same, and no gateway on fewer than two | 30, 65 | | 28, 67 | 30, 82 |
| The same build, the load on 6 | 39, 187; 35, 147 | | 35, 162; 26, 73 | 40, 157; 30, 166 |

In the last column the servers' rounds were 12 ms at de848ec4, and 6 ms later. With 256 shards, or with 16 servers, de848ec4 was no better. [Probes](through-gateways-stages.patch) timed the stages of the run of 25 and 53:

| Stage | Median, ms | p99 |
|---|--:|--:|
| At the gateway's entrance | 2 | 8 |
| In the leader's queue, with any wait for the floor | 0 | 2.5 |
| From the entry to its receipt | 11 | 30.5 |
| From sending the call to taking its answer, with those two | 18 | 41 |
| Waiting for the revision to pass | 0 | 0 |
| The whole call, as the gateway sees it | 21 | 44.5 |
| And as the load does | 25 | 53 |

Servers took 67 µs for a call, gateways 46 and the load 52, which is 22 of the 32 processors. **What stands in the way is the time from an entry to its receipt,** on eight servers that each use over a processor. More processors for gateways, or shorter rounds there, gained nothing.
The load's own gRPC client adds about 9 ms to the p99, and over 100 if it is short of processors. We left it as it is, since real callers have the same.

## One busy shard

    ledgerwatch-lab bench --servers 4 --firms 4 --shards 1 --rtt 15ms --keys 20000 --rate 80000 --duration 6s --procs 4

| One run each | Served a second |
|---|--:|
| d31d678d | 72,300 |
| ead48d02 | 46,400 |
| de848ec4, and again with counters | 36,900; 30,500 |
| The same with `evidence.Reach` raised from 2 to 8 | 67,700 |

**The cause is the fix for [A2072](bugs/bug-a2072-followers-that-could-not-answer.md),** c2f0fb97. A leader waits while two checkpoints lack their receipts, so that every vouch can be defended within the bounds on evidence.
The counters showed the leader waiting for that, and for nothing else, all of the time. The rules end a segment once its proof would take 2.5 MiB, which here was after about 180 writes.
So a shard takes at most two segments for each trip from a checkpoint to its receipt. That took 39 to 54 ms, and there were 32 to 43 a second. Dated gets now wait in the same queue, where direct reads went past it.

It cannot be had back under these rules. A greater reach needs larger evidence, or smaller segments, and both define guilt.

## Full servers

[One trial](a-starved-relay.md) had full servers answer a quarter fewer puts than at 7d1a236f, and blamed the client. That does not repeat.

Eight servers shared one core, and had one gateway. Both builds ran at the same time, each on three cores, which they swapped for every other pair. Cells are the puts served a second, the later build's over the earlier's.

| Servers | Offered | Pairs | In all |
|---|---|---|--:|
| Each build's own | 12,000 | 5,871/5,776; 4,748/4,701; 5,054/5,187; 5,344/5,469; 5,177/5,286 | 99% |
| Of 7d1a236f | Three times what 512 callers got | 6,594/7,394; 5,381/5,048 | 96% |
| The same, beside two busy loops | The same | 3,026/3,435; 3,394/3,037 | 99% |
| The same | 7,000 | 3,527/3,869; 4,000/3,887; 2,727/3,057; 3,105/2,982; 2,791/3,030; 3,552/3,869; 2,741/2,592 | 96% |

So the loss is at most about 4%, and single pairs differ by 12% either way. The earlier trial had few runs, one after another, and offered each build three times its own measured capacity.
That measure is poor. Full servers batch more as more calls wait, so 512 callers get a third to a half of what an overload does, and equal builds got 1,005 to 2,156.

We first suspected that followers win races against a full leader, so that it is bypassed at three times the cost. Counters showed no bypass, at most 18 detours a second, and about as many calls in flight as before.
Having the gateway send in rounds of 12 ms while answers take over 100 ms gave 103, 103, 116 and 97%. It was not kept.

The first refusals of an overload do come later: their p99 was up to 3.8 s, against 1.4 to 2.3. That is [H3242](bugs/bug-h3242-late-refusals.md).
