# An overload with data larger than memory wastes the disk

> **Current.** Open where the cache is small.

Found by a model-run benchmark of [storage](../what-storage-costs.md).

**How it showed.** Offered four times what its device can read, a union served a third to a half of that. Its servers had 32 MiB of cache, which is a quarter of the default.

Here are four servers with 32 shards and 1.2 million even keys, on 32 cores and one device, with `--procs 4` and `--file-cache-mib 100`. Each cell has three runs of 8 s. No answer was wrong.

| Cache | Offered a second | Served | kB read for each | Served with the patch below, in turns |
|---|--:|---|---|---|
| 32 MiB | 20,000 | 17,074; 18,363; 17,565 | 20; 24; 30 | 19,943; 14,905; 17,292 |
| | 80,000 | **8,971; 10,859; 14,849** | 33; 36; 28 | 17,863; 9,180; 14,602 |
| 128 MiB, the default | 25,000 | 24,890; 24,070; 24,003 | 21; 20; 19 | 24,955; 22,884; 23,595 |
| | 80,000 | 22,475; 35,390; 31,189 | 20; 14; 16 | 27,286; 18,758; 22,308 |

So with the default cache it did not show. A server with more shards or data might need more.

**Cause.** What was read ahead leaves the cache before it is used. A server's own goroutine then reads it again, one row at a time, and all its shards wait.
With [counters](../what-limits-batches.patch), on a crowded host, at 32 MiB and 80,000 a second, those goroutines were 94 to 96% busy. Together they made 9,000 to 11,000 reads a second:

| Reads a second, in two runs | Where | Why they are not read ahead |
|---|---|---|
| 4,400; 5,600 | A leader runs an entry | Its calls were, when they arrived. But then they waited for its window, which was full at 20 to 26 of the 32 leaders |
| 2,400; 3,000 | A follower runs an entry | It reads ahead the records, and not all else that an entry needs. Which rows these are was not counted |
| 2,000; 2,600 | A follower forwards a get that the leader has not answered | `chargeRelay` looks up the value's size |

Leaders also ordered 1.5 to 2.4 requests for each call that was served. In the third run servers were replacing each other, and under 600 calls a second were served.
The earlier guess was that one round admits thousands of calls. By the scheduler's least charge it admits about 400.

**What failed.** A bound on the calls that are held gained nothing. Nor did [reading ahead at the head of a leader's queue](../reading-at-the-head.patch), which may cost a quarter with the default cache.
In the simulator it halves the reads of entries, but leaves the others. A mend must probably bound all calls under way by the size of the cache.

**Test.** `TestInAnOverloadServersStillReadAhead` is marked as expected to fail. It counts the reads of the servers' own goroutines: 9.6 for each get in an overload, and 0.12 otherwise. There about half are for checks that clients ask for.
