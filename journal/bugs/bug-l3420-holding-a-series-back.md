# L3420: older changes undid a newer import of another prefix

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** A key was put and deleted again. An export of its prefix had the delete, and was imported. Older changes of the whole union then brought the key back. Every import exited with 0.

**Cause.** The fix of [L3360](bug-l3120-two-series.md) reported another series' key though it was the same, but not if it was deleted, or the export a full one.

**Fix.** An import that leaves such a key as it is [writes its newest revision into the other series' bookmark](../../internal/gateway/loadseries.go). That series then refuses changes that end earlier, before it writes anything.
If that bookmark is unfinished, or the gateway lacks the right, the key is reported.

| Also weighed | Why not |
|---|---|
| Report them all | Every move after a trial would have conflicts, which is [H3361](bug-h3361-a-trial-blocks-a-move.md) |
| Take the key over | A second delete leaves no version to bear a mark |
| Refuse a series within another's prefix | A firm must be able to bring keys that the first exporter could not read |

**Cost.** A full import reads the newest version of each key that is there already. A refused file must be exported again.
Revisions of the second design are not comparable, so its exports neither hold back nor take over.

**Test.** `TestOlderChangesUndoNothingThatAnotherSeriesFoundTheSame`.

**An independent, model-run test of this fix** found that no hold lasts if the other bookmark is missing, or from before a restore (L3544). Such a series now gets a bookmark that names no export, and has only the hold. `TestASeriesIsHeldBackThoughItHasNoBookmark` has the first case.
