# Reading a key that keeps changing

> **Current.**

## The problem

At the peak only 54 to 59% of the gets were direct. The hottest key is written 1,300 times a second, and the hundredth 13 times. A leader syncs each write about one batch before its followers do, so their answers differed.
The client then ordered such keys for as long as they had changed within twice its latency. So the slower the union, the more reads took the dear path.

## The options

*Side by side* is two unions at once on eight busy cores, each with `bench --shifting --servers 4 --firms 4 --shards 333 --keys 16000` at 20,000 or 24,000 calls a second, and the batch interval fixed. Builds that were all but equal differed by up to 3%.

| Option | Result | |
|---|---|---|
| The leader also answers with the records that it has just replaced, and the client picks the one that both followers give | 92% direct in one round. Side by side, twice, it saved no time. And **the model found a stale read** by two rogue followers, which cannot happen today | Taken back |
| Followers answer again by themselves after each later sync | They cannot know which record the leader gave, nor the client when to give up | Not built |
| The leader shows a write only once it has revealed that batch's nonce | Its vouches as a follower reveal the nonce at once | Not built |
| **The client asks those that were behind again** | Below | Kept |

## The rule

A member answers with its newest *synced* record, where it used to decline. If the three records differ, the client takes the longest ledger that was named. It asks each member that named a shorter one, and another record, to answer as of that entry.
It does so at most three times. The member steps back through the versions that it has not yet stored, and names the point before the write that replaced the record. So every answer is true of the point that it names, and receipts and proofs are as they were.

That is as safe as before. Each honest member's first answer was its newest after the read began, and a question about a longer ledger cannot give an older record. The planted bug `answer-again` takes out that condition, and gets a stale read.
The model has the synced answer. It has no second question, since it already lets a member answer at any moment of the read.

## What it gains by itself

| | Before | After |
|---|---|---|
| Side by side, once, with [the cache of records and the alarm](where-the-peak-goes.md): direct gets | 68% | 99.9% |
| Servers' µs a call | 131 | 120 |
| Median read, ms | 27 | 22.5 |
| `commitment_ratio` | 57% | 52% |
| One shard, 15 ms between firms, offered 80,000 a second on eight busy cores, once: direct gets | 50% | 99.9% |
| Answered a second | 71,800 | 77,100 |
| Median read, ms | 127 | 57 |

With six servers at 47,500 calls a second, there were 14 repeated questions for 100 gets. Beside a stand-in a changing key still takes the ordered path.

## Can a false first answer always be proven?

If a write overtakes it, the client cannot tell it from a true one, and hands in only a sample ([A1203](bugs/bug-a1203-answers-that-were-asked-again.md)). No simple rule was found that does better. None of these was built:

- *Hand in all.* That is 14 for 100 gets, each with a signature that three processes check. And a rogue can make every one of its answers such a one, by lagging, so some bound must remain.
- *Pass over those on which two members agree.* That spares most honest ones. A rogue still lags alone, and uses up its own sample.
- *Have the leader show the records that were replaced.* The client could then check the chain of versions itself. It takes a new frame, and as many versions as the rogue chooses to lag.

The lie reaches no caller, and gains its teller only a round trip's delay, which it can also have by declining.

## Wrong turns

- *Ordered reads are a quarter of the servers' time.* Reads of one hot key share an entry, and often a write's. Most of the gain is in waits and bytes.
- At first one failure still sent a key by the ordered path for 200 ms. With a slow disk 1% failed, and 14% were ordered. A failure after a repeat no longer does that.
- At first a member did not step back across a checkpoint, which seemed rare. A lone busy shard takes 47 a second. Only 59% of its gets were direct, and the answers that clients handed in took a sixth of the leader's time.
- A member could be made to step back a whole window of entries, which convicts it of a retreat. A review found that: [A1227](bugs/bug-a1227-answer-that-is-a-retreat.md).
