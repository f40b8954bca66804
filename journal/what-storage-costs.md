# What storage costs once gets are dated, and whose stall it was

> **Current.**

## The problem

With [dated gets](dated-gets.md) the peak's p99 was 85 to 119 ms, and a call cost 94 µs. [the-peaks-device.md](the-peaks-device.md) blamed the tail on the bytes that 24 servers write to one device, and its worst seconds on the index's compactions.
The format was not to change. No answer was wrong in any run here.

*Quiet* is an AMD EPYC virtual machine of 32 cores with nothing else on it. *Four servers* is `up --servers 4 --firms 4 --shards 333 --procs 2` on four cores of a busy one, with `bench --shifting --keys 17000`.

## The device is not the tail, until its host stalls

[A probe](what-storage-costs-probe.patch) has 24 writers append and sync 420 MB a second, every 12 ms, with no store at all. One run of each, on the quiet machine, at de848ec4. The host withheld at most 2%.

| ms | The first 20 s | Later |
|---|---|---|
| The probe's sync: median, and p99 of each 3 s | 2.1 to 2.5, and 4 to 9 | **From second 30 to 45: 10 to 15, and 28 to 126** |
| The peak's writes: p99 of each second, in two runs | 59 to 139 | From second 20 on: 115 to 3,000. The runs failed 25,013 and 37 calls |
| One request to the device meanwhile | 0.3 | 3 to 16 in the stalls |
| The same p99 with `TMPDIR=/dev/shm` | 57 to 82 | 57 to 156, as the host began to withhold processors |

- **The stall needs no index.** It comes after 30 s of writing, which is when Linux by default writes its cache back. So we take it for the host's, though we cannot see the host.
- **Outside it, files in memory hardly help.** That tail is rounds and processors, of which 24 to 26 are busy.
- For 3 s the device takes 2,000 MB a second, with a median sync of 3.4 ms.

So on such a machine a minute of the peak cannot have a p99 of 35 ms: for a quarter of it, the slowest hundredth of bare syncs take about that or longer, and a call waits for three.

## What is written

One of four servers, at 24,000 calls a second. All logs together grew by about 2,100 bytes a call, of which three copies of the values are 650.

| Row | % of the log | Bytes each | Why it stays |
|---|--:|--:|---|
| Values | 35 | 1,048 | Each is written once |
| Entries, 0.58 a call at each member | 26 | 323 | A dated get's entry must outlast a restart |
| The server's own log of vouches | 16 | 207 an entry | A follower needs the leader's vouch as its excuse, and its own to close an epoch |
| Versions | 10 | 401 | They repeat their requests, which is the format |
| Nodes of the trie | 5 | 656 | |
| Receipts, and the states that name them | 5 | 1,803 | One a second for a shard, not one a call. See below |
| Rows for the index | 2 | | |

In a profile, the log's syncs take 5% of a server, appending entries 4%, the index 3% and storing checkpoints 1.5%. With `--retention 10s` it is much the same. **Nothing large can go without a new format.**

## What was changed

| Change | Its own gain |
|---|---|
| **The reserve is allocated,** and filled only where that takes no room. It had been 64 MiB of random bytes for each server | 0.7% of a server's time, and about 300 bytes a call, in the first 40 s only |
| **Recent entries are a slice in each copy,** evicted in order of arrival. They had been in a hash table | Appending an entry fell from 2.1, 2.2 and 2.3% of the cores to 1.7, 1.7 and 1.9: under 1 µs a call |
| **No zeros go ahead of a small batch among large ones** | 2,415 to 2,362 bytes a call, one run each |
| **The length of the log is synced beside it.** Only a file's first batch still waits for that | One batch a second waits for one sync and not two. Not timed |
| **Each server draws the depth at which it compacts.** All had done so together, which took the device from 430 to 515 MB a second | Not measured |

Four servers at 20,000 calls a second for 22 s, in turns, with these five alone:

| | Bytes a call | µs a call | p99, ms |
|---|---|---|---|
| de848ec4 | 2,736; 2,701; 2,658 | 115; 118; 117 | 171; 279; 443 |
| With them | 2,393; 2,388; 2,347 | 112; 111; 117 | 122; 135; 363 |

The machine was too busy for the last two columns to show much. By the profiles the gain is about 2%. The whole peak was not run again.

## A small sync

| The probe, 6 KB every 3 ms | Median, µs | Processor time, µs | The same with eight writers |
|---|--:|--:|---|
| Appending | 300 | 233 | 570, 195 |
| Over old bytes, as the log does | 260 | 215 | 460, 142 |
| With `O_DSYNC` | 250 | 221 | 460, 133 |
| With `O_DIRECT` too | 260 | 219 | 400, 139 |

A sync costs what its two trips to the device do, and no way of asking is much cheaper. At 800 calls a second for each of four servers, a batch had 3,600 bytes and took 370 µs. One in 28 carried zeros, and took 980.
Of the 9,000 bytes a call, by arithmetic about half are the two blocks that each batch touches, and a quarter zeros. Only fewer syncs would save much.

## Data larger than memory

**Dated gets read no more pages than direct ones,** since followers checked those too. On one set of 200,000 keys, with `--cache-mib 6` and `--file-cache-mib 10`, ead48d02 read 15 to 19 kB a call at 9,000 calls a second, and dated gets 13 to 14.

But a dated get is answered some rounds after its value is [read ahead](reading-ahead.md). In a profile of overload, a fifth of the time went to reading again, on the server's own goroutine. There were three causes.

| Cause | Mend | Its own gain |
|---|---|---|
| A new leaf or value had no life in the cache, so it could be the next to go | It counts as a hit | The next table |
| The cache's 32 tables drifted apart, until they had from 0 to 2,500 entries | The fullest gives way | In a loop, after 20 million new entries in 32 MiB, 3 to 13% had gone before 3,000 more came. Now none have. A miss costs about 20 to 50 ns more |
| The table of records' addresses was overwritten before the answer, so the index was asked | It has 32,768 places and not 4,096 | With files in memory, such look-ups fell from 2.7 and 3.7% of the time to 0.6 and 0.8. It takes 0.7 MB more |

| Served a second, in turns | Before | With the mend | And a bound on held calls |
|---|---|---|---|
| Four busy cores, 20 MiB of cache, 18,000 even gets; the first mend alone | 10,137; 6,998 | **17,801; 17,824** | 17,730; 17,177 |
| The same with 6 MiB, and 11,000 | 3,383; 6,929 | 3,109; 10,971 | 4,807; 9,889 |
| Quiet, 1.2 million keys, 32 MiB, the peak's mix at 60,000; the first two mends | 32,127; 22,877; 24,604 | 32,870; 29,965; 26,230 | 29,717; 30,118; 31,601 |
| The same, 30,000 on even keys | 19,508; 19,212; 17,876 | 20,468; 20,581; 19,586 | 19,430; 10,803; 17,334 |
| The same, 80,000 on even keys | 7,474; 6,280; 7,067 | 5,749; 8,202; 9,750 | 6,276; 10,495; 7,785 |

On the quiet machine four servers with 16 processors shared one device, which gave 350 to 490 MB a second. There the gain is a twentieth on even keys, and within the noise otherwise.
On the four cores a cold even get read 4.2 pages for three members and a value, where one leaf each and the value would be 4.3.

**What stands in the way:** offered four times what its device can read, a union serves a third to a half of that. A call then costs twice the bytes. Probably most are read for calls whose callers have given up.
The scheduler charges a call for processor time and not for its reads, so one round admits thousands. [A bound on held calls](what-storage-costs-held-calls.patch) is checked only between rounds, and gained nothing.
[Counters later showed another cause](bugs/bug-cold-overload-wastes-the-disk.md), and that the default cache is large enough here.

## What failed, or was not built

- **Syncing a new file's name beside its first batch.** [The patch](what-storage-costs-syncs.patch) applies to 84c1ce28, and also delays each trip to the device. With trips of 4 ms that batch took 42 ms and not 58 to 66, where others take 15. The p99 was 108 and 123 ms, against 126 and 103.
- **Keeping only a checkpoint's first receipt** would save 4% of the log. But a lone disk would show up to 10 s less after a disaster, and the log of vouches is truncated by the newest receipt.
- **Another library's CRC** was no quicker. Checksums run at 3 GB a second in a server and at 11 to 24 in a loop, so they wait for memory.
- **`O_DIRECT` at the peak** takes 177 µs of processor time for a sync and not 274, or about 1 µs a call. Values are read back from the log, and would lose the cache.
- We expected a slow device to be amplified. With trips of 4 ms and a pause of 100 ms in every 3 s, four servers had a p99 of 172 ms. So why the peak's reaches seconds in a stall is not known. It has few processors left to catch up with.
