# H2096: one watch's failure silenced its client's others

> **Current.** Fixed, as far as Python's library can hear.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** A new watch of a stopped shard, or one that an amendment had denied, left the stream's other watches silent.

**Cause.** The gateway failed the whole stream. Go's client then tried the failing watch first, for ever, and Node's stopped at the refusal.

**Fix.** A watch that cannot begin is refused by itself. Node's is created and then cancelled.

**Python.** Its `etcd3` ignores refusals and cancellations. Of one watch it hears only "compacted". At first its whole stream ended, which told the allowed watches that they were denied.
One watch must hear a wrong reason, and it is now the one that ends in any case. A program answers "compacted" by listing or by watching again, and either brings the denial. No change is skipped.

**Limit.** A new watch that is refused still ends the stream, with the true status. Told "compacted", a program would ask again for ever.

**Test.** `TestAWatchThatCannotBeginEndsNoOther`, `TestEachLibraryHearsThatAWatchIsDenied`, `TestPythonsOtherWatchesOutlastOneThatIsDenied`.
