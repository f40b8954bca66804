# The start of time

> **Current.**

## Problem

[The councillors' time](revisions-by-timers.md) starts at the wall clocks'. But earlier rules followed the servers' clocks forward and never back, so a union's revisions can be ahead of every wall clock. So can those that a successor inherits. Later writes would then land below answered ones, or wait for as long as the lead.

The upgrade may have no step beyond `charter amend`, `sign` and `publish`, and a dead firm must not hold it up.

## Options

|Option|Verdict|
|---|---|
|`charter amend` reads the shards' clocks, and adds `set-term start`|The first plan. But `amend` works on a file, with no key and no network, so this is a new step for every union|
|`publish` refuses a switch whose start is too low|The firms must sign twice|
|Servers tell the councillors their shards' clocks|One server could name any future. Two need not share a shard, so both may be rogues. Nobody knows when all have told|
|**`publish` reads the clocks, and shows the councillors the highest receipt**|Chosen|

## Decision

No shard's clock moves while a union awaits its upgrade, and the councillors already keep time then. So [the publisher](../internal/session/startoftime.go) reads each shard's clock through the ledger, sends the highest receipt to the councillors, and publishes once its `earliest` has passed that. A councillor's number never falls, so nothing needs signing. Councillors take such receipts only before the switch. Afterwards a client could use them to push the time.

It needs half of the shards, and goes on once no further one has answered for 5 s. It then waits 3 s beyond the highest clock, since the old time kept the shards about that close. A stopped shard that is further ahead remains a limit, and so does a publisher that skips all this.

A successor has no shard to ask. Each manifest gives its copies' clocks, and `charter succeed` adds a `start` if one is ahead. That is one server's word, so the command names the server, and the firms sign the start. Receipts' stamps would have been proof, but a union that has lost its council has no time, and its last receipts have no stamp.

## Checked

By hand, on real processes: a union of four firms ran the earlier program with all servers' clocks an hour ahead. Three firms started this program, went back and wrote, and started it again. Publishing took 2.1 s, nearly all of it the councillors' wait for their reserves, and left the time 59 minutes ahead of the wall clocks.

With 2,000 shards on four busy cores, seven firms of eight started this program and published at once. That took 3.0 s in one run, and every shard told its clock.
