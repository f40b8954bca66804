# A605: an honest server could be made to admit a loss

> **Current.** Fixed.

**How it showed.** A stand-in deletes its ledger once the shard is at home, and later stands in again. A rogue challenges one of its earlier vouches. The server signed an admission of loss, which went on its record.

**Cause.** The answer that it has deleted its copy needs a later epoch in which it has no seat. It knew only the newest.

**Fix.** A server keeps the epoch in which it has last deleted its copy, and gives that answer only if it has.

**Test.** `TestAStandInThatSitsAgainAdmitsNoLossOfWhatItRightlyDeleted`.
