# H2096: one watch's failure silenced its client's others

> **Current.** Open for Python.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** A new watch of a stopped shard, or one that an amendment had denied, left the stream's other watches silent.

**Cause.** The gateway failed the whole stream. Go's client then tried the failing watch first, for ever, and Node's stopped at the refusal.

**Fix.** A watch that cannot begin is refused by itself. Node's is created and then cancelled.

**What is left.** Python's `etcd3` ignores refusals and cancellations, so its whole stream ends, with the true status. It would hear a false "compacted", which we did not send.

**Test.** `TestAWatchThatCannotBeginEndsNoOther`, `TestEachLibraryHearsThatAWatchIsDenied`, `TestPythonsOtherWatchesOutlastOneThatIsDenied`.
