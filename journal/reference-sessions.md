# Sessions that are never forgotten, and idempotency keys

> **Current.** It describes the third design.

**Problem.** A signed write must apply at most once, whoever keeps a copy. The second design had one table of sessions in every checkpoint, so the table needed a bound: eight sessions for a client.
With nine gateways on one key, 43 of 600 writes had an unknown outcome ([H283](superseded/bug-h283-nine-writers-with-one-key.md)).

## Sessions

Only the last option was built. The others were rejected by argument, and their numbers are arithmetic.

| Option | Why not |
|---|---|
| A larger table | The oldest session is closed first, and that is the gateway that has run for months. Enough runs of the command line close it at any bound. |
| Close a session that has been idle | A rule that tells a closed session from a new one needs the client's clock, and a wrong clock then expires true writes. |
| No sessions: a deadline in each write, and its digest kept until then | An outage beyond the deadline makes outcomes unknown. An hour of 40,000 writes a second at 60 bytes is 8.6 GB, on each of three disks. |
| **Items in the trie, for ever** | A process leaves 36 bytes on each shard that it wrote to, and 60 for each write that was open at its end, usually one. |

That is about what a tombstone takes, and a client could always leave any number of those. A proof holds only the sessions that its segment touches.
There is no code to close a session, and none in the client to open another. `TestAnyNumberOfProcessesWriteWithOneKey` has a thousand.

**A denial is now remembered.** Before, access was judged ahead of the session. So a leader could keep a denied write and apply it after an amendment, and the second copy of a write that had applied could be denied.
The price is that a client with no rights can leave sessions behind. Each is signed, and the remedy is to revoke it.

## Idempotency keys

A repeat may come through another gateway, with another session, salt and signature. The reference sees no values, so the request needs a fingerprint of the data that is the same each time. A plain hash would undo the salt.

| Option | Why not |
|---|---|
| Derive the salt from the idempotency key | With a key like `payment-17`, every digest in a record or an export would test a guess. |
| A short fingerprint | Any that tells two amounts apart also finds the amount. |
| Key it by a secret of the firm | A firm's clients share none. |
| Let the repeating client compare, with the first salt | The salt would have to be in the state, and so in proofs. A write that met a conflict has no stored value. |
| **Key it by the idempotency key, which never leaves the client** | See below. |

**What is left.** Whoever has a proof of a deviation sees the fingerprints in its segment and in the leaves that it opens. If it can also guess an idempotency key, it can test a guess at that write's data. A random key, such as a UUID, closes that.

A key counts for one firm and one record. Counting it for the firm alone would refuse its use on a second record only when both happen to share a shard.
A memo and its place in the queue of expiry take 140 bytes.
