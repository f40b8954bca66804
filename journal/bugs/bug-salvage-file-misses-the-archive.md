# A salvage file could miss the archive

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `salvage-file-misses-the-archive`.

**How it showed.** An evicted server saved its file and exited, and its archive never got it. A server whose archive was mounted late had copied the file under the mount point, and did not copy it again.

**Cause.** Only a serving server's background task made the copies, and it remembered which it had made.

**Fix.** It remembers nothing, and looks at the archive each time. A server also makes the copies as it ends, whether it is evicted or stopped as planned, and says if that fails, or if the device is not mounted. A second tester found that last case.

**Tests.** `TestAnEvictedServerSalvagesItsDiskByTheCharterAlone`, `TestAFileReachesTheArchiveOnceThatCanBeWritten`.
