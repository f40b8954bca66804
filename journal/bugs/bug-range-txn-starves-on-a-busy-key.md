# A Txn with a range never ended while a compared key was busy

> **Current.**

Found by an independent, model-run test: `range-txn-starves-on-a-busy-key`.

**How it showed.** A Txn asked that a key exists, and got a prefix. While others updated that key, it was refused after 10 s.

**Cause.** The gateway picks the branch of such a Txn, and committed it on the condition that every compared key was unchanged.

**Mend.** The condition is now only that the comparisons come out the same. For the second branch, that is only the first that failed.

**What remains.** Comparisons of a value, a lease or a count of versions still need the key unchanged, and can starve. A shard cannot compare a lease, and passing the other comparisons on as they are was not tried. `TestATxnWithARangeOutlastsAPutOfTheValueThatItCompares` is marked.

**Test.** `TestATxnWithARangeDependsOnlyOnWhatItCompares`.
