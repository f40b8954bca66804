# One start of a surviving server hid how far the time was ahead

> **Current.** Fixed, but for disks that store no lead.

**Found by** an independent, model-run test on real processes. Its script is `restarted-kept-disk-reuses-revisions`.

**How it showed.** The union's time was an hour ahead. The only surviving server ran for 5 s after the disaster. The successor's first write lay 30 s below a lost one.

**Cause.** The lead was inferred from the shards' clocks and [the log's date](bug-successor-from-a-kept-disk-reuses-revisions.md). Any start moves that date, while the clocks stand still.

**Fix.** A server stores the lead while it knows the union's time (`internal/server/timelead.go`). Every manifest has it, and a successor takes the larger of the stored and the inferred lead.

**Cost.** One row, written with a sync that is made anyway, whenever the lead has changed by a second. Earlier releases ignore the row and the manifest's field.

**What is open.** A disk that last served under an earlier release has no such row, and nothing else on it shows the lead. `TestAnEarlierReleasesDiskIsNotDatedByALaterStart` is marked. `adopt` erases the row with the old union's others, so use the manifest from before that to found a successor again.

**Test.** `TestAKeptDiskIsNotDatedByALaterStart`. It used to check the manifest's date, which is still late, and now checks the successor's start.
