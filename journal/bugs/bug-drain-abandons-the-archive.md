# A drained server dropped the copy that its archive still needed

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its script is `drain-abandons-the-archive`.

**How it showed.** A server was drained while its archive's device was out for some seconds. The archive never got 20 of a key's 21 versions, and `status` showed no lag or gap.

**Cause.** The copy was deleted once three others had the shard. The archive catches up from that copy, and counts only shards that have one.

**Fix.** The copy stays until the archive has been current since its last section, for up to the `retention`.

**Cost.** The room of that copy for so long. A server that restarted meanwhile [still dropped it](bug-restart-abandons-the-archive.md).

**Test.** `TestACopyIsNeededUntilTheArchiveHasItsEntries` has the rule. Only the script shows that a server heeds it.
