# Dated gets

> **Current.**

## The problem

A direct read leaves no trace in the ledger, and two wrong answers followed from that.

- **An old header.** The read is true at its shard's clock, which lags by up to 2.5 s. A program that read other keys at that revision missed answered writes, in 37 tries of 40, with no fault.
- **A put that lands too low.** A rogue leader keeps a put back. Another write is answered, a get misses the put, and the leader then dates it below that answer.

## Options

We looked first for a mend whose cost falls on the later read. Only the last three were built.

| Option | Why not |
|---|---|
| The header is the gateway's or the leader's latest | The answer may be false there. The model showed that in 16 honest storms of 400, and a rogue leader can bring it about at will. A watch from the header then misses a write, which it never did before |
| Mark a header, and refuse a read at it if the key has changed since | Any key that changes every few seconds could never be read at a header, so etcd's STM would fail |
| Mark a header, and read at a later revision in its place | Reads at a revision would no longer be exact |
| A follower refuses a write that is dated below a read which it has answered | An honest write that races a get looks just the same. Each refusal would end an epoch |
| A follower notes such a write, and refuses fresh snapshots just above it | That is safe, and costs only the later read. But one firm that writes and reads a key of its own could then starve every listing that covers it |
| The leader promises its followers a time with each get, with no entry | Unless that is synced, a restart forgets it. Synced, it is [a watermark](idle-shards-sleep.md), which takes two syncs in a row |
| Settle the shard, and then read | Right, but three round trips and a claim for each get. It remains for a leader that does not date a get |
| Date only the gets of etcd's API, as no other shows a header | It ends the first bug at no cost to the peak, and leaves the second |
| **Date every get while the time is known** | Chosen. No storm of 400 shows either bug, with or without rogues (`model/time/direct_test.go`) |

A follower cannot tell an honest entry that is on its way from one that is kept back. So it can hold the leader to a time only by a message from the leader that left after the get began, and it must still know of that after a restart. That is an entry.

## The rule

A get carries its client's latest as a floor. The leader holds it until its own latest is there, and dates the entry. The client checks the result's clock against the floor, and waits until the time has passed it, as for a write.
Gets of one key that begin between two batches still share a request.

| Case | What a get does |
|---|---|
| The leader dates too low, or has no time | The client waits for the shard to be settled through the floor, and reads again |
| Two members have no time | The answer stands, since the shard takes no write. Through etcd's API it waits, as other shards may |
| The gateway has no time | It reads directly. A get under way begins again, since followers may no longer take its entry |
| The same, through etcd's API, while the members have the time | It waits, and is refused. A header would stand still while others write. A member of etcd without a quorum refuses too |
| The leader speaks protocol 8 | Gets with no header read directly, as three round trips each could overload an upgrade |

The floor is the one change of protocol 9. Having leaders date every ordered get would have needed none. But without a floor, a client whose interval is the wider must ask twice.

## The cost

    bin/ledgerwatch-lab bench --shifting --servers 24 --shards 2000 --rate 190000 --duration 15s --timeout 3s
    bin/compare -shifting -duration 5s -timeout 3s -systems ledgerwatch -rate 30000 -then 6400,50000,100000

Three runs of each in turns, on 32 cores of an AMD EPYC. No call failed. The host withheld 3% of the first run without, and at most 1% of the others. The dated gets did not yet share requests.

| Load | Gets | Median get, ms | Median write, ms | Worse p99, ms | Servers' µs a call | Disk bytes a call |
|---|---|---|---|---|---|---|
| The peak | Direct | 33; 19; 21 | 50; 27; 30 | 214; 50; 62 | 92; 84; 82 | 1,870 to 2,100 |
| | Dated | 44; 38; 43 | 44; 38; 42 | 119; 85; 104 | 95; 94; 94 | 2,300 |
| Gateways, 6,400 a second | Direct | 2.3; 2.3; 2.4 | 5.2; 5.1; 5.3 | 9.1; 8.6; 9.6 | 978; 901; 958 | 6,200 |
| | Dated | 5.1; 5.2; 5.1 | 5.3; 5.3; 5.2 | 8.9; 8.8; 8.8 | 1,118; 1,109; 1,105 | 9,600 |
| 50,000 | Direct | 5.8; 4.4; 5.3 | 11; 9.3; 10 | 25; 23; 26 | 308; 340; 321 | 3,000 |
| | Dated | 12; 11; 11 | 12; 11; 11 | 26; 29; 27 | 322; 337; 324 | 3,800 |
| 100,000 | Direct | 11; 10; 11 | 20; 18; 19 | 41; 38; 44 | 157; 161; 159 | 2,300 |
| | Dated | 18; 18; 18 | 18; 18; 18 | 36; 41; 38 | 154; 160; 156 | 2,500 |

A get takes as long as a write. With processors to spare, the worse p99 stays as it was, since writes had set it. **The peak nearly fills its one machine, so there an eighth more work about doubles the p99.**

## What is left

Gets must go on without the councillors, and no entry can be dated then. So both bugs remain while the time is unknown. A sleeping shard's header can then be a minute old.
The gateway's last earliest would be a fresh header, and true under an honest leader. But a rogue could make it false, so it would trade an old revision for a watch that misses a write.
