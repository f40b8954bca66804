# A Txn with a range never ended while a compared key was busy

> **Current.**

Found by an independent, model-run test: `range-txn-starves-on-a-busy-key`.

**How it showed.** A Txn asked that a key exists, and got a prefix. While others updated that key, it was refused after 10 s.

**Cause.** The gateway picks the branch of such a Txn, and committed it on the condition that every compared key was unchanged.

**Mend.** The condition is now only that the comparisons come out the same. For the second branch, that is only the first that failed.

**A second mend.** A comparison of a count of versions goes to the shard as it is, or negated. Behind a fence it cannot, since after a restore the client would rewrite such a transaction.

**What remains.** Comparisons of a value or a lease still need the key unchanged, and can starve. An independent, model-run test showed that for a plain transaction too (`value-comparison-still-starves`): 6 calls of 6 were refused after 9 s. `TestATxnWithARangeOutlastsAPutOfTheValueThatItCompares` is marked.
A shard sees only salted digests, so the client reads the value, and commits if the key's revision is unchanged. These mends were weighed, and none was built:

| Option | Why not yet |
|---|---|
| Pass the comparison to the client | The marked test would pass, and the client would starve in the same way |
| Give a retry the age of its first try | Puts that need no lock go on between two tries |
| Hold the gateway's other writers back | Rivals come through other gateways |
| Prepare a transaction that only reads the key, to hold its lock over the next try | The writers that then queue are ahead of that try, unless it inherits the lock. That is a new step in the protocol |
| Hold that lock, and also give the next try the age of the first | It might be first in the queue then. But a transaction on one shard is decided in one step, so nothing can hold the lock in a union of one shard. The holder must also outlive its own client's attempt |
| Get the key in the transaction, and have the client abort if the value is wrong | The votes then say "commit", and only the client's silence enforces the comparison. On one shard there is no step at which to abort |
| Have the leader put the value in the entry, as for an add | It would work. It changes the rules and both verifiers, and shows values to witnesses |

**Test.** `TestATxnWithARangeDependsOnlyOnWhatItCompares`.
