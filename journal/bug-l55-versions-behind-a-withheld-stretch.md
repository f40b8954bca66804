# L55: no holder can take the versions behind a withheld stretch

> **Current.** Open. It is what the fix of [L37](bug-l37-history-freed-with-the-old-copy.md) has left.

**How it shows.** One honest replica is new, and the other has gone back to an old disk. So only the rogue has a stretch of the shard's versions, and it withholds that. The old disk keeps the earlier ones as a spare, and clients get them from there.
But no other server can take them. They are lost if that disk is, or if its server leaves and is switched off.

**The cause.** A replica checks versions by the shard's chain, from the newest back, and cannot pass a gap.

**What is done.** The server keeps them for `history`, and logs a warning once it has left. [Its eviction is refused](bug-l53-eviction-loses-kept-versions.md) without `--accept-possible-loss`.

**A fix left to try.** Each record's own chain still leads to them, unless that key was written in the stretch. A replica could walk all its records and fetch along those. It would need its own account of what is missing, and of when that expires.

**Test.** `TestHoldersTakeTheVersionsBehindAWithheldStretch`, which is expected to fail.
