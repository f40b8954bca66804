# A successor from backups gave out lost revisions again

> **Current.**

An independent, model-run test showed this (`successor-reuses-lost-revisions`). The union's time was an hour ahead. A successor from backups started just above their clocks, so its first write lay 18 s below a lost one, and a listing at the lost revision was answered.

If a copy's clock was over a second ahead of its wall clock, the successor now starts as far ahead of the present, and a minute more, since an idle shard's clock lags by that. A server whose wall clock was slow moves the start on by its error. That costs nothing, and the command shows it before the firms sign.

A jump after the newest backup is on no copy, so only the firms can know of it.

`TestASuccessorStartsAboveTheWritesThatItsBackupLacks` shows it, and the script passes.

The first version took the lead from the copy's highest clock. But a copy from archives is dated by the shard that ended first, so a second model-run test saw a successor start 90 s ahead with every clock right (`stale-shard-moves-the-successors-time`). The lead is now that of the stalest shard (`TestAShardThatEndedEarlyIsNoSignOfALead`). A lead of under a minute can so go unseen in an idle union.
