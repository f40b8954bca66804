# A stopped shard ended a lease whose own shards served

> **Current.**

Found by an independent, model-run test: `stopped-shard-ends-a-lease-elsewhere`.

**How it showed.** A holder put one more key with its lock's lease, as that key's shard stopped. Every renewal then hung, and the lock was lost.

**Cause.** The put compared the lease's term, which locked that until the stopped shard had decided. A renewal writes the term.

**Mend.** The put compares only the lease's roll of keys, which it writes anyway. The end of a lease deletes its roll, so a roll that is unchanged shows that the lease is still there.
An absent roll shows nothing, so the first put with a lease first makes an empty one, in a transaction on the leases' shard alone. Gateways of the last release work beside this, as they end leases in the same way.

We did not let the leases' shard decide instead. The term would still be locked until the attempt lapsed, and again by each retry.

**Cost.** One more write for each lease that gets a key, and so for each lock's session.

**Test.** `TestALeaseIsRenewedWhileAPutWithItWaitsForAStoppedShard`.
