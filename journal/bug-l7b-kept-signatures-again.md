# L7b: a kept signature could still erase the last honest copy

> **Current.** Fixed, but for one case that is still open.

**How it showed.** [Ask before erasing](keeping-the-last-copy.md) excuses two kinds of peer from saying that they have the records. A rogue with a signature from before a lost disk could use either.

1. *A peer that is seen to serve with the third.* The rogue leads, has one honest replica give up its log, and leaves that out of its own. That log then vouches for the emptied peer, and the other erases too.
2. *A successor that has no log yet.* A server dies, and its seat moves. The rogue keeps the successor from joining, and shows the honest stayer its signature. That erases the only honest copy.

**The fix.** The third's log never outweighs a peer's own last word: one that has asked, or has said that it is in doubt, must say that it has the records.
And a blank opening after a loss skips 1,024 stream numbers, so that it supersedes the streams which only a rogue saw. Neither attack then has a signature to show.

**Still open.** A lost disk that was started over 1,024 times out of every honest peer's reach leaves such a signature, and the second attack works.
So does the first, if the replica also restarts and cannot reach its peer. The stayer sees just what it would if its disk were really old and the other stayer honest.
To keep its copy there would stop a shard for one old disk ([H2](bug-h2-old-disk-after-a-move.md)). A full fix needs a blank opening that keeps a fallback, as [giving way](bug-l9-giving-way.md) does.

**Tests.** `TestLeadersLogDoesNotVouchForAPeerThatHasGivenUpItsCopy`, `TestKeptSignatureErasesNoCopyBesideAnEmptySuccessor`. `TestKeptSignatureFromALongCrashLoopErasesNoCopy` is marked as expected to fail.

**The cost.** A rogue that says it is in doubt keeps an old disk from being refilled until a waiver. It could already do so by withholding its join grant.
