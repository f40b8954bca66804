# History that outlives the logs

> **Partly superseded** by [third-design.md](third-design.md): versions stand, and no fork discards a write any more.

## The problem

We tried the store as a clearing union would. One firm deleted another's record, and an hour later, when the logs had been released, the key looked exactly like one that had never
existed. Nothing showed a time. Most errors are found at the next day's reconciliation.

What was wanted: who wrote what and when, with nothing left out, on no single firm's word, for a month, through lost disks and moved seats. It had to add nothing to a read and little to a write.
[docs/use/history.md](../docs/use/history.md) says what was built.

## What the state commits to

| Option | What became of it |
|---|---|
| Keep the logs for a month | Dropped by arithmetic. At 2.7 MB a second that is 7 TB for each server, and finding one key's writes means replaying all of it. |
| Each version is a record in the trie | Dropped on paper. Refills and proofs would come free, but every write would change two paths, the trie would grow to 26 times its size, and expiry would have to be agreed on by the replicas. |
| One Merkle accumulator for the shard, and nothing in the record | Dropped on paper. Leaves would not grow. But every version in a file needs a path of about 700 bytes, and a record's key and writer would go when its version expired. Listing keys needs them for ever. |
| **The record holds the hash of its newest version, and each version that of the one before** | Chosen, in 7104058. A record grows by 32 bytes, and a write costs one more hash. |

The reference writes versions and never reads one. So a proof needs no more kinds of node, and a server may drop versions without anyone else knowing.

A reply to an ordinary read does not carry the hash, which would have been 32 bytes on four operations in five. A read with a flag returns the *heads* in place of the value, and its receipt is the two firms' signature on the file.
No new signature, challenge or proof was needed, and so there is no new way to frame a server.

A delete leaves a tombstone for ever. Removing it after the term would change a root, and so need a time that three distrustful replicas agree on.

## Refilling

A snapshot brings each record's newest version. Three ways were weighed for the older ones.

| Option | |
|---|---|
| In the snapshot | A replica could not vote until it had ten times the bytes of its records, and the sender could call anything expired. |
| Afterwards, key by key | A random read for each version, and a walk of two million keys after every small snapshot. |
| **Afterwards, along a second chain through all the shard's versions** | Chosen. It costs 36 bytes in a version. What is missing is one link and one number, and any peer's answer checks itself. |

Nobody can prove that a version has expired, so nobody is believed. Both peers are asked, for equal shares of the time, until the term has run out.
Time and not turns is shared, or a rogue that answers slowly would set the pace.

The price is that versions which were replaced, and records' newest, are sent twice. A server with one shard of 301,000 versions had them all again 5.3 s after it started on an empty disk, on three busy cores.

## Expiry

A writer's clock cannot decide it: a rogue could date a write in 1970, and have the evidence against it deleted at once. Nor can the server's wall clock, since an honest server may have any.
A server counts the time for which its disk has been in service. That errs only towards keeping.

Our first sketch kept a version for 30 days after it was *written*. That loses just the case that we began with: a record of last quarter, deleted yesterday, would show the delete and not what was deleted.
The term now runs from when a version is *replaced*. So a refill takes a version only together with the one that it replaced, which may lie far beyond the end of the shard's chain.

## The writes that a fork discards

We assumed that the losing replica finds its leader's log to differ, and gives up its own. We set its versions aside at that point, and a hand-made fork passed.

Then we had the simulator count. In seeds 1 to 1,000, 2,124 acknowledged puts were undone, and **39 were listed**. The losing replica is hardly ever told: the other side has moved its seat, and it clears its disk as any leaver does.
Once every replica that gives up a log set versions aside, and former holders were asked too, all were listed. That count became a demand of the oracle, and further seeds showed three more things:

- A server's age goes back a little in a crash, and was part of a row's key. So a later, harmless leaving could overwrite the branch.
- We passed over a follower's uncommitted tail when a snapshot ended in the same term, taking it to be the same leader's. After a fork one term has two logs.
- The one honest server that had the branch was evicted and switched off. Nothing mends that, and the threat model says so.

The oracle also found that a delete which takes the index of an uncommitted put leaves that put's value in its slot. A snapshot sent it with the tombstone, and was refused for ever (mended in 3789508).

## What it costs

The commit before (f3fdf09) and the one that added versions (7104058) were run alternately, three times each for 60 s. Every answer was checked, and none was wrong.

The peak mix through gateways, on a quiet 32-core AMD EPYC virtual machine, by `compare -systems ledgerwatch -rate 40000 -duration 60s -shifting`:

| | Before | After |
|---|---|---|
| Servers' µs for an operation | 311, 302, 300 | 307, 304, 303 |
| Gateways' µs | 89, 89, 88 | 90, 89, 89 |
| A write's median and p99, in ms | 17.8 / 50, 15.1 / 32, 14.7 / 32 | 16.8 / 36, 16.0 / 35, 15.5 / 32 |
| Bytes written to disk for an operation | 2,732, 2,860, 2,884 | 3,051, 3,083, 3,112 |

That is 1% more processor time by the medians, which is within the runs' spread, and 8% more disk traffic. But
only one operation in five is a write there. So we also ran writes alone, on three cores of a machine that was busy with other work, by
`ledgerwatch-lab bench --servers 4 --firms 4 --shards 8 --keys 50000 --rate 4000 --mix 0,50,50,0 --duration 60s`:

| For a write | Before | After |
|---|---|---|
| Servers' µs | 397, 400, 393 | 402, 412, 408 |
| Bytes of data on the wire | 3,601, 3,597, 3,602 | 3,616, 3,609, 3,620 |
| Bytes written to disk | 8,085, 8,005, 8,095 | 9,015, 8,908, 9,031 |

So a write costs about 11 µs, 15 bytes on the wire and 930 on disk, over all three replicas. A read and its reply have the same bytes as before, and the reference does one more comparison for it.
Its record is 32 bytes larger in the caches. One pair of 10 s runs of reads alone gave 153 and 162 µs, with traffic that differed by 7% for other reasons, which settles nothing.
None of these runs is long enough for a version to expire, or for the collector to copy many out of old files.

30,000 versions of one key came as eight files of 11.5 MB in all. Fetching and checking them took 0.7 s, and the verifier alone 0.25 s.
`docs/operate/storage.md` has the disk, which is the real cost: at a constant peak, five times that of the values.

## What we would try next

- Store each client's signature once for its batch, and not with each write. That is over half of a version, but a version would no longer check itself.
- Give a hot key's versions links that skip, so that a later page verifies without those before it.
- Have a successor fetch history before it takes its seat. Now a shard has two full copies for hours after a move.
