# L212: a power cut could undo a saved charter or receipt

> **Current.**

**How it showed.** By reading: the commands renamed a synced file into place, and did not sync its folder. Through a symbolic link they wrote in place, with no sync at all. An export ignored a failed sync of its folder.

**The cause.** Each package had its own copy of this, and the copies differed.

**The fix.** Package `durable` does it once, for charters, evidence, keys, backups and exports. A link is followed, and its target is replaced whole.

**Tests.** `TestAPowerCutUndoesNothing` keeps only what was synced. `TestWriteFileFollowsALink`.
