# Refilling a server of 10 GB

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

## The problem

No server with more than a few hundred megabytes had been wiped under load. We filled four servers, each on an AMD EPYC virtual machine of four cores, with ten million keys of 1 KiB: 14 GB of
files each. Then we wiped one at 800 operations a second for each server, while the kernel's cache was dropped every ten seconds on all four.
performance.md has the commands. It went wrong in four ways, one behind the other.

## What we found

| At | What happened | Why | What we did |
|---|---|---|---|
| 3ec0c4d | 18 MB/s, no shard whole after 135 s, and 23 suspicions of honest servers | All 24 shards asked at once, for 4 MiB each, and a sender read each row in turn. A part took over two seconds, so it was asked for again and read twice. Those jobs kept both workers from the answers to challenges. | Shards take turns, two from each firm (30b3be3, 1f75800). A part is a quarter of the size, and its rows are asked of the device together (f7b5543). A repeated ask replaces the last (aff0eeb). |
| With those | 48 MB/s, and nobody suspected. Then 5,141 operations failed. | The server was handed the lead of a shard as soon as it had the records, while its witness could not yet verify the followers. | A server that says it is recovering is handed nothing (601322f). A limit of 20 s had just been put on that, so that a long refill would not leave the lead uneven. Uneven is better. |
| The same | The rate fell to 15 MB/s as the refill went on | A replica without records finds clients' receipts but cannot confirm them. They were reported again every round, and then handed over, ever more of them. That took half of the serving goroutine. | It answers `Later` until it has the records (e57e2b4). The other witness compares the receipts meanwhile. |
| With those | Six shards stood still for up to two minutes | A witness without records fetched one segment every two seconds, and with a retention of 10 s a segment is hardly longer. It stayed so far behind that each new offer had expired before it was verified, and the old offer's root was dropped. | Nothing of ours. Catching up had meanwhile been changed to aim at the newest message. We did not see it again, with a retention of 60 s or of an hour, nor in a small union with 10 s. |

The third is what kept a server from ever becoming whole after [eighty minutes](../eighty-minutes.md): at 03a5866 it had 12 shards of 24 after seven minutes, and was suspected.

We had expected memory to be the trouble. With `--memory-mib 1024` it never passed 843 MiB in any of these runs.

## Turns

One bound for the whole server would let a firm that sends slowly hold up all refills, so each firm has a line of its own. A shard that is only behind has another,
or it would wait for whole shards to be copied. A sender that does not answer in two seconds loses its place. That happens more than we meant on busy senders: the first shard was
whole after 120 s, where six should have been after 70. The total does not suffer.

## The result

At cfbdce3 with 17d73d8, two servers in turn were whole and leading again after **334 and 348 s**, with at most 843 MiB. No operation failed, and nobody was suspected. The p99 was 80 to 116 ms
meanwhile, against 39 in the two minutes between. `Confirm` waits for as long as a shard is not whole.

**For 50 GB**, which is 6.7 times the keys, that is about 40 minutes (arithmetic), and never under 18 at the default `--refill-mib`. Nothing that a refill holds in memory grows with the data, so
the limit should hold. Expect it to be slower than that: an index of 1 GB no longer fits its cache, and these disks read faster than most. Each shard has two
replicas until its turn has come, and gateways keep its receipts for that long. Older versions follow afterwards (`docs/operate/storage.md`).

## What is left

- A witness without records follows its peers by self-contained segments, and fetches the open one again each time. Audit traffic was up to a third of the data while that lasted.
- A value and its version are two random reads at the sender, since a snapshot goes in order of keys and the log in order of time. Fetching a shard's values in order of revision would make them neighbours.
- The receiver looks each revision up in its index, to refuse two records that share one. That is most of what a part costs its serving goroutine.
