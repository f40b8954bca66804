# A605: loss after a new seat

> **Current.** Not a bug any more. Raised by a model-run review of the project's limits at 13fd760d.

**How it showed.** The manual said that an honest server which has deleted its copy, and is seated again, may have to admit a loss.

**Cause.** That sentence outlived [the fix](bug-a605-admission-of-a-rightful-deletion.md). Short of a disaster, a copy is deleted in one place, and the epoch is saved in the same batch. It has no seat for the server, and is later than every vouch that it has made.
So the newest such epoch excuses all that it has ever deleted.

**Fix.** The sentence is gone.

**Test.** `TestAStandInThatSitsAgainAdmitsNoLossOfWhatItRightlyDeleted`, and `TestAStandInAdmitsNoLossOfAnyOfItsTurns` for three turns with restarts.
