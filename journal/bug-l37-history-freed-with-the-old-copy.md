# L37: a refill erased the last honest copy of a history

> **Current.** Fixed, but for one case that is still open. It is what [L7b](bug-l7b-kept-signatures-again.md) had left.

**How it showed.** A seat had moved, and the honest stayer went back to an old disk. The rogue refilled it and the successor with the records, and sent no older versions. The stayer freed its old copy, and no honest server had the history any more.

**The cause.** A snapshot has only each record's newest version, but the old copy was freed as soon as that was in.

**The fix.** The old copy's versions stay for as long as the new one is missing any ([fallback.go](../internal/storage/fallback.go)). Whoever asks for a version by its hash is served from either.
To keep the whole old log for that long would have let the rogue hold up `Confirm`.

**Tests.** `TestRefillWithoutHistoryCostsNoVersions`, `TestOldVersionsAreFreedOnceTheHistoryIsFetched`.

**The cost.** The disk has those versions twice until the history is fetched, or for `history` at most. A version that is missing takes a second read.

**Still open.** The old versions are not copied into the new history. So they go if that replica gives up its log once more, or leaves, while the rogue still withholds the versions that came after them.
`TestSecondRefillWithoutHistoryCostsNoVersions` is expected to fail. To mend it, such versions need rows of their own that outlast both halves, or the replica must wait in place of giving up its log. Neither has been tried.
