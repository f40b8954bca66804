# A601: a follower took its honest leader for a forker

> **Current.** Fixed.

**How it showed.** A rogue follower closes with the other, and gives it one invented entry. Two entries of the leader then arrive. The follower logged that the leader had lied,
and shunned it in every shard until its next start. With the rogue silent, the two honest members could not close.

**Cause.** It compared the leader's entries with the head of its ledger even after it had stopped, when that head need not be the leader's.

**Fix.** A follower that has stopped compares nothing. Its witness still does, and goes by signatures alone.

**Test.** `TestARogueCannotMakeAFollowerShunItsHonestLeader`.
