# A gateway's watchers are only revisions

> **Current.**

## The problem

A watch of an untagged prefix asks two members of every shard, ten times a second. A firm may have hundreds of watchers, and some will stall. The servers must not pay for each, and a stalled one must cost the gateway bounded memory.

## Options

Only the last was built, so the others have no figures.

- **A subscription for each watcher.** The simplest, and it needs no buffer. But 50 watchers cost the servers 50 times as much.
- **One subscription, with a queue for each watcher,** which is dropped when its queue is full. A watcher that resumes from an old revision still needs a way to catch up, so this is two mechanisms. And a short pause would cost a whole new listing.
- **One subscription that keeps its newest batches** ([package feed](../internal/gateway/feed/hub.go)). A watcher holds only the revision that it has reached. If the next batch is not kept, it asks the servers itself, four watchers at a time.
  Being slow, resuming, a failed subscription and a change of the access rules are then one case, and only the servers ever say "compacted" or "denied". In `TestWatchersShareOneSubscription` 50 watchers ask as often as one.

## What it costs

The shared subscription follows every key between its watchers' lowest and highest, so two far-apart prefixes fetch all that lies between them. A watch of one key or one tag would then be dear, and would stop with any stalled shard.
So up to 64 such spans have subscriptions of their own.

## What etcd's clients forced

Go's client closes a cancelled watch's channel with no error, and it and Node's resume only when the whole stream breaks. So any failure of a running watch but "compacted" ends the stream as `Unavailable`, and a lasting one is told when the watch is created again.
etcd answers a request for progress once for all of a stream's watches. Ours stand at different revisions, and the client would move each to that one, so each answers for itself.
