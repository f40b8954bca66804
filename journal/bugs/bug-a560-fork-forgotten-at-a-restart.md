# A560: a follower that restarted showed nobody its side of a fork

> **Current.** Fixed, and [beyond `retention`](bug-a560-fork-beyond-the-retention.md) since. It is [L65](../superseded/bug-l65-witness-away-beyond-grace.md) in the third design, where no answer is undone.

**How it showed.** A leader forks, and one follower crashes before the two have compared. The leader restarts, and closes the epoch with the other. When the first returned, nobody held a proof.

**Cause.** Followers swap the leader's newest vouch, which they kept only in memory.

**Fix.** A server that starts finds that vouch in its log.

**Limit.** It is sent once, and the other follower must still have its own side. So a fork goes unproven if the two are apart at that moment too, or if the witness was away for longer than `retention`.

**Test.** `TestAForkIsProvenWhenAWitnessReturns`.
