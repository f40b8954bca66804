# A server whose disk has nothing free cannot start

> **Current.** Fixed.

**Found by** reading, while [`deleting-records-fills-the-disks`](bug-deleting-records-fills-the-disks.md) was mended.

**How it shows.** The server exits with "no space left on device", even if all of its values are garbage. Nothing is lost.

**Cause.** Pebble writes a new manifest as it opens, and only the index can say which files are garbage.

**Fix.** A server keeps [a reserve](../../internal/storage/disk/reserve.go): a file that it deletes if it starts with under 80 MiB free, and makes again once there is room. It then frees its garbage before it serves.

**Cost.** An eighth of the data, up to 64 MiB. A fixed size would have taken 15 GB from a trial of 240 empty servers. A directory of an earlier release has no reserve until it has been opened with room. If the disk fills again with no garbage freed, the next start fails as before.

**Tests.** `TestADiskWithNothingFreeOpens`, `TestTheReserveGrowsWithTheDataToOneFile`.

`TestADiskWithNothingFreeAndNoReserveOpens` is marked, for the directory of an earlier release.
