# Where the time goes at the peak

> **Current.**

## The problem

With 24 servers and 2,000 shards on 32 cores, 190,000 calls a second had a p99 of 89 ms at best, and one run of three refused 3%. A write's median was 30 ms, although nine cores were idle.

## The budget

Timers in six servers on eight cores, each with the load that it has at the peak, gave these means for a batch every 5.2 ms:

| Read and verify | Take vouches | Answer reads | Run, seal and send | Sync |
|--:|--:|--:|--:|--:|
| 0.8 ms | 0.25 | 0.45 | 1.0 | 1.2 |

So a hop is half an interval of waiting, and as much again for the rest of its batch. A write has three such hops, a sync, and two shorter hops in its client: about four and a half intervals. A direct read has two and a half.
About 1.4 ms of each batch's processor time is the same however little it holds: system calls, signatures, the sync and wake-ups. By arithmetic, halving the interval would take all the idle cores.

| Share of a server's 96 µs a call, at cc6e866f | % |
|---|--:|
| Running and storing entries | 20 |
| Sockets, TLS and encoding | 15 |
| Direct reads | 11 |
| Vouches, receipts and storing checkpoints | 9 |
| Writing and syncing the log | 6.5 |
| Decoding and hashing frames | 6.5 |
| Verifying, at 18 µs a signature | 6 |
| Go's scheduler and monitor | 6 |
| The collector, and new pages | 5 |
| Pebble | 3 |

A prototype with no trie, index or history costs 53 µs. The rest is hundreds of loads from cold memory, and no one place has 3%.

## What makes the tail

**Mostly the host.** These are runs of 17 s, minutes apart on one machine, of one build with the alarm below and without:

| Core-seconds that the host withheld, of about 750 | 0 | 25 | 52 | 80 | 91 |
|---|--:|--:|--:|--:|--:|
| Writes' p99 without, ms | 52 | | 317 | 154 | |
| With | 48.5 | 107 | | | 129 |

The run of 317 ms was the machine's first, whose page cache had never been touched. That nearly doubled the kernel's time.

**Refusals follow any stall of most of a second.** We stopped all of six servers for 0.9 s, at 50,000 calls a second on eight cores. They refused calls for the next three seconds, 2.7% of a run of 16 s.
The backlog drains slowly, and a client refuses what has waited for a second. A stall of the one disk that all servers share should do the same, and is our best guess for the run that refused 3%. It is only a guess, since that run left no timeline.
Of our suspects, a checkpoint took under 1 ms as a rule and at most 4, and the tick of all shards 2 ms once a second.

**Pebble's compactions coincide, and grow.** Equally loaded servers that start together all compact at once, about every 13 s. In one run of four servers, the 3 s round each compaction wrote 2,180, 2,460, 2,830 and then 3,100 bytes a call, against 1,950.
The last also took a quarter more processor time. On a shared disk that is a likely cause of such a stall, and it fits the runs below, which worsen as they go on. They are now [paced](the-peaks-tail.md). To draw each server's `L0CompactionThreshold` from 8 to 16 changed nothing, in one run.

## What was kept

*Side by side* is as in [asking-again.md](asking-again.md), which has the third change.

| Change | What it gains by itself |
|---|---|
| The kernel's timer begins each sweep. Go's idle mark workers give way to a readable file, but not to a timer | The worst lateness in a collection falls from 19 ms to 7, in a small test. On the calm host above, 3 ms of the p99, once |
| A cache of the records that direct reads find | Their share falls from 10% to 5%. Side by side it gained nothing, twice, but that build also had the first alarm, below |
| A replaced value stays in the cache until its checkpoint | Reading those again had 0.9%. Not measured alone |

The first alarm had no timer of Go's beside it. The runtime's monitor then slept until each sync woke it, and took 4.9% of a server and not 1.3%. With one it took 3.4%, on a busier machine.

## What did not pay

| Attempt | Result |
|---|---|
| A longest interval of 4 ms, on the calm host | Median 22.5 ms against 23.3, p99 51 against 48.5, and 4% dearer |
| A profile-guided build | Side by side, 9 and 6% **slower**, for the third time |
| Huge pages for the program's text | Nothing. The kernel had already given them |
| Touching each shard's objects in a tight loop first, so that the loads overlap | 1.1 and 0.2% |
| Two processors for a server, not three | 1.4%, once |
| All servers sweep at one moment of the wall clock, and clients just before | 0.5 ms off a write. The p99 was better once and worse once |
| The sync begins before frames are sent, and clients hear twice in an interval | 1 ms off a write, for 9% more of the client's time |
| Always keeping the processor during a sync | 2%, and the best tails of nine variants while the host withheld a quarter. But a collection would then stop the whole server for as long as its disk stalls |
| Zeroed files, or `O_DIRECT`, for the log | In a loop, 135 or 145 µs for a sync of 56 KiB, against 195. That is 1.5%, for twice the writes or no cache |
| A read waits longer while no member has replied | No fewer refusals after a stall, in two runs each |
| Four sessions for a busy shard, so 1,024 writes under way and not 256 | One shard answered 60,000 and 64,000 a second, against 74,000 |

## The bytes of commitment

By arithmetic a call now has about 950: direct answers 400, a write's three vouches with their paths 240, vouches between servers 180, and the client's signature 130.
Longer batches share more seals, but lengthen the paths. An answer could leave out the request's digest, the state root and, from the leader, the record's hash. That would save about 120 bytes.
It needs a memory that a client's decoders share, and care that no late answer is completed with another read's digest. Not built.

## A whole minute

At 190,000 calls a second for 60 s, three runs each in turns. The later commit has other work besides. The host was busy throughout, and **the target was missed.**

| | cc6e866f | 02c7db55 |
|---|---|---|
| Time that the host withheld, % | 24; 15; 12 | 16; 19; 11 |
| Answered a second | 137,700; 168,900; 175,600 | 178,200; 178,700; 177,600 |
| Failed, % | 27; 10; 6.9 | 5.7; 5.5; 5.6 |
| First second in which over 1% of the writes failed | 1; 30; 44 | 37; 17; 21 |
| Median read, ms | 451; 116; 53 | 54; 118; 50 |
| Median write, ms | 486; 190; 78 | 90; 224; 108 |
| Servers' µs a call | 109; 98; 96 | 92; 91; 97 |
| Direct gets, % | 42; 47; 50 | 92; 92; 90 |
| `commitment_ratio`, % | 54; 56; 58 | 53; 52; 53 |
| `audit_ratio`, % | 2.3; 1.5; 1.2 | 1.2; 1.3; 2.1 |

Offered 300,000 a second for 10 s, the later commit answered 263,000, 204,000 and 255,000, at 60 to 69 µs a call.
One shard, offered 80,000 for 8 s, answered every call, at 79,600, 79,600 and 72,400 a second.

The same comparison was made once more, of d31d678d. The host was calm but for the first pair, and no call failed. **The target was still missed, in two runs of three.** The medians and the reads' tail gain. The writes' tail does not.

| | cc6e866f | d31d678d |
|---|---|---|
| Time that the host withheld, % | 5; 0; 0 | 5; 0; 0 |
| Median read, ms | 34; 18; 15 | 17; 12; 11 |
| Median write, ms | 45; 26; 24 | 28; 21; 21 |
| Reads' p99, ms | 420; 52; 46 | 99; 45; 34 |
| Writes' p99, ms | 415; 58; 52 | 120; 63; 48 |
| Servers' µs a call | 99; 95; 95 | 91; 93; 92 |
| Direct gets, % | 56; 59; 60 | 100; 99.8; 100 |
| `commitment_ratio`, % | 58; 61; 62 | 55; 56; 56 |

## Beside the earlier designs

Three runs each in turns, with 24 servers and 2,000 shards. The first version has no `--shifting`. A call is cheaper at a higher rate, so compare only within a pair.

| Offered a second | Commit | Failed | Median read; write, ms | Worse p99, ms | Servers' µs a call | `audit_ratio`; `commitment_ratio`, % |
|---|---|--:|---|---|---|---|
| 150,000 for 30 s | 700a3bcd | 789 to 1,154,701 | 176 to 977; 172 to 896 | 699 to 3,220 | 135 to 183 | 3.8 to 6.8; 23 to 26 |
| | d31d678d | 0 | 10 to 12; 19 to 23 | 47 to 66 | 113 to 115 | 1.1; 57 to 58 |
| 40,000 for 10 s | 507c4ca | 0 | 18 to 34; 18 to 34 | 43 to 141 | 441 to 472 | 7.1 to 7.2; 21 to 26 |
| | d31d678d | 0 | 4.7 to 5.9; 8.7 to 13 | 24 to 33 | 359 to 371 | 3.2 to 3.7; 74 to 75 |
