# Deleting a range behind a fence

> **Current.**

A transaction names its keys, so the gateway listed a range and deleted what it had found. A key that was created between the listing and the commit was deleted [afterwards](etcd-leases.md), at a later revision, or stayed if the gateway died.
We had called that a limit. It is a wrong answer: `TestADeleteOfARangeTakesAllItsKeysAtOneRevision` failed for ten deletes in its first run. One answered "80 deleted" at a revision where 23 keys were left.

## Options

Only the last was built, so the others have reasons and no numbers.

| Option | Why not |
|---|---|
| Check the range after the commit, and retry | The commit cannot be undone, and readers have seen it. |
| Check it after the votes, before the decision | The decider picks a revision above its own clock, so a gap is always left. And a prepared transaction keeps its shards unsettled, so its own listing would wait for it. |
| Fix the revision first, and check there | That needs a third phase, in which each participant moves its lock up to that revision, and a decider that waits for its client's signature. Today anyone may bring it the votes. It would also change what claims rest on. A range that gets new keys all the time would never be deleted. |
| A comparison that a shard judges | A shard's state is a trie of hashed keys, so the reference cannot see that a range is empty. |
| A lock on the range, in the transaction | Each shard would be a participant. A transaction has at most 128, and a union may have 2,000. |
| **A fence** | A put names its key, so the reference can hold it against a list of ranges. A transaction already has a deadline, which is the highest revision that it may get. So the two need not know of each other, and the commit protocol is unchanged. |

So no sound design left the rules alone. The fifth had not been released, and they gain one kind of step. A ledger with no fence has the roots that it had.

## The argument

1. The client raises a signed fence on each shard of the range. Until the shard's clock reaches the fence's end, no write creates a key there, and no transaction that would is prepared.
2. It waits for the transactions that were prepared before, and then reads their shards' clocks. Waiting alone is not enough, as they may commit above the revision that was waited for.
3. It lists the range at the highest of those clocks, and commits with the fence's end as its latest deadline.
4. It lifts the fence, which moves each clock up to the commit. Otherwise a leader that lags could create a key below it. If the outcome is unknown, the fence ends by itself.

[The model](../model/fences/fences.go) has 2,080 states and no missed key. It finds one as soon as any of its five rules is switched off.

Four choices concern only time:

- A transaction that meets a fence is aborted and tried again, where a single write waits. If it waited, it would keep another shard unsettled, for which step 2 waits.
- Two programs that drain a queue could keep some fence up for ever. So once a fence has held up a write, a younger one waits until 150 ms after its end. An older one does not, or two could wait for each other on two shards.
  A rest as long as the fence had stood was considered. Each waiting fence would then stand longer than the last.
- Two Txns may each delete one range and put a key in the other's. They waited at each other's fences for the full 4 s, and one call of twelve was refused. Now one that puts, and is aborted, gives up its fence at the toss of a coin.
- The gateway lists once before it raises a fence. So a range that is empty or too large, or a shard that is down, holds up nobody.

As in etcd, the gateway now needs the right to write all of the range. Otherwise a reader could keep everyone from creating keys.

## Cost

Four firms with 64 shards ran in one process, on three cores of a busy machine. Each figure is the median of 21 deletes of ten keys, and the two builds ran alternately, three times each.

| Keys | Before | With a fence |
|---|--:|--:|
| On all shards | 59, 69, 50 ms | 118, 90, 94 ms |
| With one tag | 11, 15, 14 ms | 22, 23, 25 ms |

With no tag, a delete adds two synced entries to every shard. With 2,000 shards on four real servers, all on those three cores, `etcdctl del --prefix` took 0.37 to 0.50 s in four tries, and `get --prefix` 0.05 to 0.24 s. Other writes pay one comparison while their shard has no fence.

## Also found

A Txn that got a range at a past revision, and then one with no revision, read both in the past (`TestAGetOfThePastDoesNotDateTheOtherGetsOfItsTxn`).
Other gets of ranges are read at the commit's own revision, and have no such gap. Comparisons of ranges are still refused: a fence keeps out new keys, but not changes to more old ones than a transaction can name.
