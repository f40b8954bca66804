# Idle shards sleep, and watermarks settle them

> **Current.**

## The problem

Every leader made an empty entry each second, which three servers synced, and every Member was ticked five times a second. A seat cost 75 µs a second, so four idle servers with 4,096 shards filled a core.
A reader of all shards made each of them append another entry.

## Sleeping

A shard now beats each second only for 11 s after a client's ordered call, or while it has a lock or a member is complained of. Otherwise it makes one entry a minute, and its Members are ticked every third second, or on news of a peer.

| Option | Verdict |
|---|---|
| No empty entry at all | Checkpoints, and so truncation, need entries. A stuck disk would be found only by a call |
| One entry after the last call, and then only pulses | Built first, and it worked. But the last writes then stay in memory until the next pulse, and a fault in a shard that is called every few seconds is found only by a call |
| **Beats for 11 s after a call** | Chosen. A shard with a call every ten seconds costs what it did |

The grounds against a leader had all assumed a receipt each second. They now ask whether one is *awaited*: for an entry, for a new charter, or for the pulse.

**The price:** the first get from a sleeping shard goes through its ledger, and a leader that pings but does not work is found at the first call.

At first that get was answered directly, with a revision up to a minute old. The manual had promised a second or two, so a program that read other keys at that revision missed writes that had long been acknowledged.
Now a client takes no direct answer whose revision is 2.5 s old. So a shard that is only read stays awake, and costs what it did. A watermark in the answer would spare that, but would change the rule for direct reads and their proofs.

## Watermarks

[Rule 8](../model/time/README.md) had a mark in each ping, which was not enough once shards share it. The search in `watermark_test.go` breaks the rule without any one of these:

- Each member's own watermark stays below its own writes with no receipt. A rogue leader could otherwise give one follower a write, and close the epoch with that one.
- It names just which epochs are open, by a digest. One member may not have heard that a shard has moved on.
- The certified epoch carries it. Two closings can leave a rogue with only newcomers.

| Instead of a field in the epoch | Why not |
|---|---|
| A newcomer takes its own latest for a watermark | It would refuse honest entries whenever its interval is the wider |
| Both closers append an entry with that time | A closer signs successors with either peer, so it would hold rival bases |
| The entry that opens an epoch must reach it | That epoch may never serve |

Watermarks are given only when a reader of 16 shards or more, or a quiet watcher, waits. They take two syncs in a row, so a reader of a few shards still gets an entry, as does any shard with a lock, and any reader's second try.

A claim beyond its ledger's clock used to be a proof by itself. Now the proof needs the liar's own vouch for the write that it hid.
At first it also had every entry between, so a liar went free by naming a ledger that some thousands of reads followed. Those are now left out.

## Figures

These are three runs each on a 32-core AMD EPYC, with `ledgerwatch-lab up` and `curl`.

| Four servers with 4,096 shards and four gateways, in turns: the servers' ms a second | 63a61d31 | Now |
|---|---|---|
| Idle | 931, 992, 987 | **168, 175, 177** |
| With a quiet watch of all shards | 1,262, 1,337, 1,350 | 309, 293, 296 |

That is 18% and 22%. Other unions ran on other cores meanwhile, more of them beside the new program. On three busy cores of another machine, one idle run each took 1,109 and 105.

| 24 servers with 2,000 shards and 10,000 keys, on 16 cores: median ms | 63a61d31 | Now |
|---|---|---|
| Ten keys under a prefix with no tag | 59, 61, 56 | 23, 21, 22 |
| The first ten of all | 62, 62, 64 | 25, 23, 25 |
| A snapshot | 55, 51, 53 | 17, 18, 18 |
| Ten keys within a tag | 3.2, 3.1, 3.2 | 5.0, 4.0, 5.4 |
| Four tags side by side, as in [the manual's index](../docs/use/reading.md#an-index) | | 8.7, 7.8, 8.4 |

These two columns were not run in turns. **The target of a tenth is missed:** 22 ms is a tenth of the 219 that were once measured, but here the old program took 59. With four servers on three busy cores it was 239 against 57. Why a tag is slower than before was not found.

| 20,000 shards | Start | After one server is killed |
|---|---|---|
| 24 servers, 2,500 seats each | 7 to 9 s | A listing of all shards that began at the kill took 0.8 to 0.9 s, and later ones 0.12 s. Only its own seats moved |
| 8 servers on 12 cores, 7,500 seats each | 8 to 9 s | **A tenth to a quarter did not serve 25 s later,** and more seats had moved than its own |

The second row was before shards were ticked only 384 at a time on news of a peer, and was not run again. On three cores beside a load of 150, 20,000 shards started once in 76 s, and never became quiet, and once not in five minutes.
H2110's test still failed there, and K19's did not get its union started, on single cores that others were using. So both stay open, unmeasured.

## What went wrong

- **An entry after each late receipt,** meant to show followers a fresh time, made the next receipts late. 20,000 shards on three cores never fell asleep. The follower now waits for a second late entry instead.
- **The first write after a sleep ends a segment,** so it left memory at once, and a quiet watcher heard of it a second late. The leader now remembers that entry's keys.
- **Looking only at shards that had been stepped** missed those about to be. A lookup within a tag took 34 ms in place of 3, which only the benchmark showed.
- Shorter ledgers changed the timing of a test, and showed an older bug: a stale copy with a gap let a successor bring back writes that were given up.

## Not built

- **One claim for many shards.** Each shard still has its own, so a lookup costs a seek and two hashes for each of two members, and a quiet watch about 25 µs a second for each shard. One iterator for all of a frame's seeks took about a third off them, in two profiles on busy cores.
- **Forgetting transactions.** A shard asks each other for a report about once in as many seconds as there are shards, or per 16 transactions if that is sooner. So the time for a transaction is bounded, but a busy union can keep 16 records for each pair of shards: 64 million at 2,000.
  One shard could gather all reports, and give out their minimum. A stopped shard would hold that up, so the pairs would have to stay beside it. That only the decider keeps a record would lose the inquest after a restore.
