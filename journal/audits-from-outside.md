# Audits and spot checks by those who hold no copy

> **Current.**

**Problem.** A receipt needs only two members to have run its entry. Two colluders beside a stand-in, or three colluders, meet no honest replay.
Whoever replays from outside must see keys, which the access rules may hide from it.

| Option | Outcome |
|---|---|
| Replay with hashed keys | Not built. The reference needs the key for access rules, placement and the client's signature |
| Any server may check, as in the second design | Refused. It shows hidden keys to firms that hold nothing |
| A stand-in supplies the segment | Impossible. It has entries but no trie |
| The supplier refuses beyond a budget of bytes | Refused. A colluder would always plead the budget |
| The asker is paced by its own data traffic, and a refusal draws a challenge | Chosen, for witnesses whose firm may read every key anyway |

One check for each 128 MiB of data, against a segment that ends at 2.5 MiB, gives 2% by arithmetic. One large entry, or keys that were ground to lie deep, can make a segment larger.
With 4 servers and 4 shards at 12,000 calls a second for 45 s, all audit traffic was 0.1% of the data, in one run. An audit of one shard then took 17 s for 80 segments, paced by its supplier.
A faulty firm can cause one check at each witness every 5 s.

**What failed.** The supplier at first loaded and hashed every value of a segment, twice, though it sends none. With values of 1 MiB under the race detector an audit timed out. It now reads bare entries.
It also chose a start among the last three receipts, all of which could be at or after the end. Audits then showed gaps that were not there.

**What is left.** Members keep about one receipt for each checkpoint, so an audit checks all state roots but few results. A false result that changes no state is found only from its own receipt.
A false root that first appears with a new epoch convicts nobody, since no one process has signed both roots: the audit reports it, with no verdict.
A server's word that it has truncated older entries is not checked against `retention`, except for the entry of a receipt, which is challenged.
