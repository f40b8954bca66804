# Bounds on work

> **Current.**

A2071 to H2075 were each one way in which a member could not defend a vouch, could not prove a lie, or was kept busy. Each got a test of its own. These two try the whole class.

**Any ledger.** `TestWhatAMemberVouchesForItCanDefend` and `TestWhatAMemberSeesToBeFalseItCanProve` draw ledgers with full entries of the longest keys, the largest values, repeated, forged and misplaced writes, leaps of time,
and transactions that end in any order or never. Receipts come as late as a follower allows. For three entries of each, the member must answer with the ledger, prove a false result, root or answer, and convict no true one.
They run a witness and a store, with no follower before them, in one epoch, and on a state that no fill has given.

**The costliest frames.** `TestLongTheCostliestFramesStopNoCallAndNoProof` sends a real server and a councillor every type that a server or a client may send, five a second, with long lists and new signatures.
On four shared cores another firm's slowest put and get took 0.34 to 0.42 s together, the victim used 346 to 367 MiB of its 512, and a lie was proven meanwhile (four runs).

| The dearest to decode | Size | One core's time |
|---|--:|--:|
| `Finals` | 13 MiB | 2.1 s |
| `Relay` | 14 MiB | 1.8 s |
| `Supply` | 10 MiB | 0.6 s |
| `Replies` | 2 MiB | 0.3 s |

**Not tried.** The largest frames there are half of the limit. Frames that only councillors send are left out, and no client is the victim. `TestLongTheCostliestEvidenceFitsInMemory` has the costliest replay;
the other kinds of evidence have no such case of their own. A replay is bounded in bytes, not in time ([A2071](bugs/bug-a2071-slow-proof-freezes-witnesses.md)).
