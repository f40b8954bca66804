# The coordinator of transactions

> **Partly superseded** by [faster-payments.md](faster-payments.md): accounts now go in turn only in a busy session.

## The problem

A payment names three shards: its record's, and those of two accounts. The aim is 5,000 a second among eight accounts with a p99 under 100 ms, and 10,000 among a million.
Each step is a synced entry on three servers, and each vote that a step carries is a receipt of about 2 KB, which all three check and log.

## The order of the shards

The record's shard goes first, so that if it stalls no account is held. After that there are two ways.

| | Rounds | Steps | Receipts carried |
|---|--:|--:|--:|
| *Together*: both accounts prepare, and then all three hear the other two's votes | 3 | 6 | 6 |
| *In turn*: one account prepares. The other gets both votes, and prepares and decides in one step. Its receipt ends the first two | 4 | 5 | 4 |

The commit "Try a payment in four rounds and five steps" has both. These are **single runs** of 7 or 8 s, on one 32-core AMD EPYC machine, when servers still waited up to 12 ms between batches:

    ledgerwatch-lab bench --servers 24 --shards 2000 --rtt 2ms --value-size 200 --timeout 5s --payments 8 --rate 5000

| Accounts, offered a second | Order | Made a second | Failed | Median, ms | p99, ms | Servers' µs for each | KB for each |
|---|---|--:|--:|--:|--:|--:|--:|
| 8, 5,000 | together | 3,946 | 4,146 | 752 | timed out | 4,547 | 53 |
| | in turn | 4,903 | 0 | 128 | 206 | 2,990 | 31 |
| 200,000, 5,000 | together | 4,925 | 0 | 144 | 227 | 3,313 | 45 |
| | in turn | 4,867 | 0 | 155 | 269 | 3,232 | 32 |
| 200,000, 10,000 | together | 8,433 | 787 | 433 | 3,584 | 2,285 | 51 |
| | in turn | 9,720 | 0 | 312 | 689 | 1,825 | 34 |

We had expected the fewer rounds to win. They do only where there is room, and then narrowly, since a fuller machine makes every round longer. So accounts go in turn.
The busier one goes last, as it then takes one step and holds no lock. What that choice gains by itself was not measured.

With more than three shards, votes go to one shard and its outcome to the rest. All to all, 128 shards would carry 16,256 receipts and not 254 (arithmetic).

## Overload

Offered 10,000 a second among eight accounts, both orders collapsed, and the books could not be checked afterwards. A session sheds calls that wait, but a payment's first step
goes to an idle shard and never waits, and its later steps cannot be shed. They piled up until their deadlines passed, and then every attempt was made again.

Now a transaction [waits for room at all its shards](../internal/session/txnqueue.go) before it begins, and is shed there. `TestAnExcessOfPaymentsIsRefusedBeforeItBegins`
offers scripted shards three times what they can take. With the wait 1,255 payments are made, which is about all that fit, and without it 151.

## Both changes together

Later, with 6 ms between batches, we timed both changes against neither, alternately, three times each. [The commands, and the figures with both,](../docs/performance.md#payments) are in the manual. With neither:

| Accounts, offered a second | Made a second | Failed | Median, ms | p99, ms |
|---|--:|--:|--:|--:|
| 8, 5,000 | 4,795, 4,935, 4,928 | 684, 0, 0 | 415, 90, 90 | failed, 172, 166 |
| 1,000,000, 10,000 | 5,854, 6,602, 7,249 | 3,652, 1,384, 3,153 | 1,266, 1,197, 1,041 | failed |

So they add about a quarter to the rate among many accounts, and cost 20 ms at the median among few. **Both targets are missed.** A payment takes 2.4 to 3 ms of the servers' processors, which fills the machine.
In a profile on three cores no one part stood out: 19% was the reference, 14% system calls, 9% checking receipts and 9% signatures. Not tried: carrying an epoch's certificate once for many receipts.

Each run was to end with `--stall`, but our limit on its time cut all six off, about 15 s into that. On three busy cores, at 200 a second with 8 shards of 64 stopped, 86% of the other payments were made. We did not find out why the rest failed.

## Smaller choices

- **Deadlines go by the shards' clocks,** as receipts show them. An attempt whose deadline is too far ahead is neither prepared nor aborted, so it cannot be tried again: correcting the clock after a failure would be too late.
- **A retry waits for every answer to the attempt before.** It takes its shards in ascending order, so it could otherwise hold an account while it waited for a stalled record.
- **A quiet shard must answer a read first.** A transaction that was never sent can be refused, and one that was sent is in doubt.
- **Values are compared in the client,** since ledgers have only salted digests. Its first try only reads, but has the idempotency key too. So every copy of a request sees the same state, and makes the same later tries.
  That replaced the gateway's own Txns on one key, with their turns, early gets and marks.

## Wrong guesses

- That a repeat's votes show no keys. Only the shard with the memo aborts. The others prepare, and showed a balance of 104 where the first had seen 0. A test caught that before a door offered it.
- That Go's STM reads at a revision by `Range`. It sends a Txn of gets with revisions, so Txns take those.
- That Node's STM failed by our fault. By default it demands that no key which it writes is newer than the oldest that it read. Its transfer between two keys fails on etcd itself too.
