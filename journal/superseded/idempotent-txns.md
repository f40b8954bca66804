# Idempotency keys for Txns that read first

> **Superseded** by [coordinator.md](../coordinator.md): shards now run transactions, and only a comparison of a value still reads first.

**The problem.** Behind nginx's default retries one `PUT` made two versions when a gateway died, and a create that had applied got 412, "nothing was changed". A shard now remembers the first outcome of a write under its idempotency key.
That is enough for a request that is one write. But the gateway judges most of etcd's comparisons itself: it reads the key, and writes on the condition that the revision is unchanged, as often as it takes. A repeat reads another record.
It sends another condition, or chooses the other branch and sends nothing.

**Options.**

| | What goes wrong |
|---|---|
| The caller's key on every write | The first conflict is remembered, so the Txn can never succeed. A repeat has another condition, and is refused as a different request |
| The same, with the Txn as the body, and conflicts not remembered | A repeat whose comparison now fails never asks the shard, and reports failure of a Txn that applied. A Txn that failed can succeed when it is repeated |
| Ask for the memo first, then go on as before | The first copy can still apply between the asking and the answer "failed" |
| Comparisons in the reference | Right, and one round trip. It belongs with transactions over several keys, which will replace all this |
| **Numbered tries** | Chosen. It needs no change to the reference |

Try *n* has a key of its own, and its body is the Txn's digest and the branch. The first copy to reach the shard fixes both the branch and the outcome. A branch with no write is recorded by a write whose condition never holds.
Nobody begins a try without having seen the one before conflict, so at most one write applies.

**What it costs.** Nothing without a key, or for a Txn that is one write. Otherwise a Txn that fails takes a synced entry where it took a read, and a compare-and-swap with an `Else` takes two round trips where it took one.
A repeat takes one or two for each try.

**What it cannot do.** A shard keeps no old values. So the repeat of a put with `prev_kv` cannot show what it replaced. Leaving the record out would say that the key was absent, so the repeat gets `AlreadyExists` with the revision. Reads at a revision will mend that.

**The proxy.** With keys, one wrong answer was left: the first gateway applies a write and dies, and the second refuses it "with no effect". No gateway can know. The guide's set-up turns a 503 into 504 unless it was the only attempt.

**Tests.** `TestARepeatThroughAnyGatewayOfTheFirmGetsTheFirstOutcome` races four copies of each of sixteen Txns on one key, through two gateways. `TestToolsNginxRepeatsNoWrite` runs the guide's file.
