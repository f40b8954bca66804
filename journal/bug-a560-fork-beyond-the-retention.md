# A560: fork beyond the retention

> **Current.** Open.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** A fork goes unproven if a follower crashes, and stays away beyond `retention`.

**Cause.** The other side's vouches and entries are truncated before the two can compare.

**Mend to try.** Keep the leader's last vouch and the digests since the last receipt, and send them until they are acknowledged.

**Test.** None shows it yet. The script of `TestAForkUndoesNoAnswerThoughAWitnessIsAwayBeyondTheRetention` was tried with two seeds, and the fork was proven in both.
