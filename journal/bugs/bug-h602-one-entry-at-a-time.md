# H602: a rogue held up a shard by supplying one entry at a time

> **Current.** Fixed.

**How it showed.** A rogue answers each want just in time, with one entry. A closer then never fetched the third member's ledger, and a stand-in never reached a base that the rogue had padded.
The bound of 128 MiB allowed 1.4 million empty entries, which is six days at that pace.

**Cause.** Any progress kept a fetch going, and a closer had one fetcher for both peers.

**Fix.** An answer must have all that was wanted, or a whole portion of 4 MiB. Entries count for what they take in memory, so no fetch has more than 32 portions. A closer has a fetcher for each peer.
A rogue can still make a stand-in wait for some 24 time-outs.

**Test.** `TestASlowRogueKeepsNoCloserFromTheThirdMembersLedger` and `TestASlowRogueKeepsNoStandInFromTheBase`.
