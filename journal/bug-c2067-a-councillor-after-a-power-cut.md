# C2067: after a power cut, a councillor cannot start

> **Current.** Open. Found by an independent, model-run test of storage.

The power fails just after a compaction, on a file system where syncing a file does not sync its name. Each start then ends with "file missing". That happened once in 199 random cuts.
goleveldb syncs the manifest, which names the new table, before it syncs the folder. The likely mend is to wrap its storage, so that syncing a table syncs the folder.

No test shows it. The library opens the real file system itself, so that takes root and a FUSE folder, which the suite cannot count on.
