# A server whose disk has nothing free cannot start

> **Current.** Open.

**Found by** reading, while [`deleting-records-fills-the-disks`](bug-deleting-records-fills-the-disks.md) was mended.

**How it shows.** The server exits with "no space left on device", even if all of its values are garbage. Nothing is lost.

**Cause.** Pebble writes a new manifest as it opens, and only the index can say which files are garbage.

**What would mend it.** A file of reserved room, which a start deletes. That is not built.

**Test.** `TestADiskWithNothingFreeOpens` is marked.
