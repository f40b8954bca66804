# A2764: a follower that had given way proved no fork

> **Current.** Fixed.

**Found by** an independent, model-run test of accountability.

**How it showed.** A leader forked, and one follower was killed 0.15 s later. In about half of the runs nothing was proven.

**Cause.** By then the two had closed the epoch, and the other had given way: it had set its own side aside, and taken the rival. So the rival's vouch was on its ledger, and it held that against nothing.
The [branch](bug-a560-fork-beyond-the-retention.md) that it kept ended before the fork, for the same reason. Only the follower that crashed could have made the proof.

**Fix.** A vouch that is on the ledger is still compared, if its signer's highest has been set aside. A branch ends with that entry too. The proof is the old `LedgerFork`.

**Wrong guesses.** That the crashed follower had not synced its side: syncing each logged vouch within 50 ms changed nothing, as that entry has a time, and is synced anyway.
To swap vouches as soon as an entry lacks its receipt would do so for nearly every entry, since followers get receipts only once a second.

**What remains.** A side that has only reads is synced and swapped within a second. A crash before that loses it.

**Test.** `TestAForkIsProvenThoughAFollowerCrashesJustAfterIt`.
