# A slow backup filled the server's disk

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its script is `slow-backup-fills-the-servers-disk`.

**How it showed.** A backup ran at 1 MiB/s while a client overwrote one key at 6. The server deleted no file meanwhile, filled its disk, and exited.

**Cause.** No retired file was deleted while any older reader lived, whichever files that could reach.

**Fix.** A view [pins](../../internal/storage/disk/retired.go) only the files that had been begun when it was taken. What a long view pins is not copied either, as that would free nothing. If the disk runs low all the same, the server gives the backup up.

**Cost.** A view does not follow hints into later files, and asks its index instead.

**Test.** `TestAViewKeepsOnlyTheFilesThatItCanReach`.
