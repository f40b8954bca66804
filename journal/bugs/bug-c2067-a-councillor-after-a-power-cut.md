# C2067: after a power cut, a councillor could not start

> **Current.** Fixed. Found by an independent, model-run test of storage.

**How it showed.** The power failed just after a compaction, on a file system where syncing a file does not sync its name. Each start then ended with "file missing". That happened once in 199 random cuts.

**Cause.** goleveldb syncs the manifest, which names the new table, before it syncs the folder.

**Fix.** It is given a storage that syncs the folder whenever a file is made. CometBFT's adapter takes no storage, so `comet/leveldb.go` has the few methods that the library calls. The files are the same.

**Cost.** One sync for each new file. A vote needs one sync fewer.

**Test.** `TestAPowerCutTakesNoFileThatTheDatabaseNeeds`.
