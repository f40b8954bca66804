# Closing an epoch

> **Current.**

The rule is short: two members stop, and sign a base that holds all that either has vouched for. These are the choices that the code had to add. None was measured against its alternative.

**What a member has vouched for is on its disk.** Each entry is stored with the number of the seal that vouched for it, and an entry that was only fetched has none.
So a member that has restarted finds the same end as one that has not, and there is one path for both. We rejected a row that records the stop: a restart is a stop already.

**The base is the longer of two fixed ends.** Our first idea was to report the ledger's head. But a member fetches for one successor and may then sign another, so heads move,
and two honest members can each hold a different entry that a forking leader gave them after they stopped, with no excuse for either. An end is fixed when the member stops.

**One exception moves an end.** A member that has restarted takes the longer ledger of each peer that it reaches, in case its own disk went back by under a second.
If the two followers' ends then conflict, each falls back to what it vouched for. Otherwise a rogue leader could stop a shard for good after a power cut.
The price: a rogue follower can feign such a conflict. That gains it something only beside a disk that went back unnoticed, which is two faulty members in one epoch.

**An epoch opens with an empty entry,** and nothing follows until that has its receipt. It costs a round trip. Without it, each epoch that never serves can add a window of 8 MiB
to what a stand-in must fetch, and a rogue leader could grow that until no stand-in can join.

**A closer takes only what a follower would.** An entry with a time far ahead, or an invented charter, would otherwise enter through a base and end the shard's clock or its replay.

**Undoing is restarting.** Records are stored only at checkpoints that have a receipt. To set entries aside, and to start after a crash, both replay from there.

**A stand-in may vouch twice:** without results, and again with them once it has filled. So after a `recover` the entries that wait get their receipts with no new epoch.

**Ledgers are fetched backwards** from a hash that the asker knows, so each entry is checked as it comes. A long gap is cut at the receipts that a server keeps for each checkpoint.
A home server with no seat follows its shard by the same means: it jumps to the newest receipt, and bridges the gap.
