# A lock's standby failed when its gateway restarted

> **Current.**

Found by an independent, model-run test: `standby-fails-after-a-restart`.

**How it showed.** `etcdctl lock` had waited for longer than old revisions are kept. Its gateway restarted, and it exited with "required revision has been compacted".

**Cause.** Go's client resumes a watch from the last revision that it has heard of, and a quiet watch hears of none.

**Mend.** If a watch of one key is too old, the gateway reads the key at the oldest revision that is kept. If that record is from before the watch's start, nothing has been missed, and the watch goes on from there.
We did not send notices of progress unasked, since programs do not expect responses with no events.

**Cost.** One read. A watch of a range is told "compacted" as before, since a deleted key leaves no trace.

**Test.** `TestAWatchOfAKeyThatHasNotChangedResumesFromAnyRevision`.
