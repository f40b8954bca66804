# Ending abandoned transactions

> **Current.**

**The problem.** Past its deadline, every prepared shard asked every other, and repeated that within a second whether or not it was answered. Each step carries the whole body, and three members log it.
One transaction on 55 shards so stopped a union for good ([H2001](bugs/bug-h2001-one-transaction-stops-the-union.md)). No rule had to change: who asks whom is outside the ledger.

## What we do

1. Participants are ranked, from one that the transaction's id picks. The first that answers gathers the votes, and the others ask only it. With three shards or fewer, all ask all.
2. It asks four shards for each that has prepared, and logs their votes in one step.
3. A server has 1 MiB of errands under way: receipts first, and then the oldest transaction's. A silent shard gets one at a time, from a second MiB.
4. Followers join in after 3 s, and wait longer while older transactions are ending.
5. A client whose errands have waited 250 ms has its prepares shed.
6. The council says where a shard that does not answer sits.

A server of protocol 6 sends no reply to a step with receipts, so an inquiry follows each such step to it. Without that its shards would seem silent.

## Numbers

Steps that end one transaction of 64 keys which all its shards have prepared, on the simulated clock:

| Shards | 4 | 8 | 16 | 32 |
|---|---|---|---|---|
| Before | 24 | 112 | 480 | 1,984 (25 MB sent) |
| Now | 7 | 15 | 31 | 63 (0.9 MB) |

By part 2, one prepared shard of 16 costs 5 steps, where it cost 30.

## What failed

The first three are from a trial of this design.

- **Only waiting by rank,** 500 ms each, kept locks for 16 s. Shards that never prepared, or have finished, never take their turn.
- **Serving a backlog in turn.** A client abandoned wide transactions for 20 s. Locks remained a minute later, and 124 of 426 other puts failed. With parts 3 and 4 none failed, but the backlog grew. With part 5 too, locks ended in 1.3 to 2.6 s.
- The runs on real processes pass with only part 1, or only part 3. So the tests count steps and bytes.
- We guessed that 8 steps for each shard would do when no errand has been answered for six seconds. It takes 13 with 16 shards and 15 with 48, since by then three members each ask three members.

## With 2,000 shards

Eight servers with `--memory-mib 2048` ran as processes on four cores, once. Two callers sent transactions of 128 puts for five minutes, and their gateway was killed about every four seconds.
845 were answered, and 161 cut off. By eight keys of each, 160 of those were made and one was not. All 1,500 puts of other keys through another gateway succeeded, the slowest in 0.35 s.
No server held over 509 MiB. At the end all shards served, and gave a snapshot.

## Costs and limits

- If the first rank never prepared, locks last half a second longer.
- Shedding hits a whole gateway, and not only the caller that abandoned something.
- A stopped participant still holds up its transactions.
- Errands that wait are bounded only by the limits on locks.
