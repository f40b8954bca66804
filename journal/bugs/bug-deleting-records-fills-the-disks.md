# Freeing garbage filled the disks

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its script is `deleting-records-fills-the-disks`.

**How it showed.** A shard had 600 MiB on disks of 850. A client deleted three records in five. All three members filled their disks and exited, and did so again when restarted.

**Cause.** A round copied up to 1 GiB of live rows, whatever was free, before it deleted any file, even an empty one. Up to 256 MiB of old log files were also kept for reuse.

**Fix.** Where room is short, each file is gone before the next is copied, empty ones first, and a file that does not fit waits. No files are kept for reuse then. A server that starts on such a disk frees its garbage before it serves.

**Cost.** With room short, each file costs a flush of the index, and a start waits for one round.

**Test.** `TestFreeingGarbageNeedsNoMoreRoomThanIsFree`.
