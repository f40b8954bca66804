# The upgrade to rules 5

> **Current.**

## The problem

This program serves only under rules 5, so a union pauses: all firms restart on it, and then sign the switch. Until they sign they must be able to go back.
The gate that refuses calls existed, but no union of 63a61d31 had ever gone through it.

## What was chosen

**Shards stand still before the switch.** A server has no `latest` until then. That one rule leaves entries without a time and seals without a stamp, and gives no ground against a leader whose clock stands.
We first had a check in each of those three places. With no time, no idempotency key expires while its caller is refused.

**Followers and closers enforce it.** They take no entry that has a time, or any request but a read of the clock, unless the ledger has reached rules 5. Without that check a rogue leader got a put into the ledger
in 9 plays of 9: before the switch, at a closing, and after the switch by naming the old charter. A closer that has restarted cannot tell such an entry from one of the earlier program's, and still takes it.

**The disk's format keeps its number.** The new rows differ only in that a fetched version's key ends in its hash.

| Option | Verdict |
|---|---|
| A new format from the first start | Nobody could go back |
| No refills before the switch | A shard that needs one could not tell its clock |
| The old layout until the switch | Chosen. The store reads both, and the folder's label `rules-5` keeps old programs out afterwards |

The rehearsal refills two servers before it goes back, but passed even with the new layout, and we did not find out why. So only the store's own test guards this.

**The old program's own lab runs the old union,** since the two protocols do not meet. Payments go through the gateways' HTTP API, which both have.

## What the first runs found

- With 10 servers, one firm absent and about 650 payments, every record was read 2.3 to 2.8 s after the proposal, in three runs. None was lost, torn or paid twice.
- The old verifier called a new proof damaged. It now gives no verdict.
- `/healthz` passed while every call was refused.
- `snapshot` and `list` keep trying for their whole timeout, a minute, before they show the refusal. That is unchanged.

Two more were found by reading. A client whose charter was from before the switch would refuse its first calls, so `Open` now asks for a newer one.
And a closer waits for the union's time to reach the earlier program's last entries, which may be ahead of every wall clock. So the switch shows the councillors the first clocks that it gets, without waiting for most shards.
But every shard may wait in that way: a union of one shard, an hour ahead and without its leader's firm, never formed an epoch.
So until the switch a closer also takes entries up to 10 s beyond the last that has a receipt. That union then served in 7 s. Only a leap within its very last entries is still waited for.

The switch at first did without a minority of shards that were silent for 5 s. But a shard may be silent just because it is ahead, and later writes elsewhere would land below its answered ones.
Now it waits for all, unless the firms name a start. The cost is that a stopped shard holds up the upgrade until they do.
