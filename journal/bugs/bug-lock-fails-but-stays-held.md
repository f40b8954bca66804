# Lock failed, and the lock stayed taken with no holder

> **Current.**

Found by an independent, model-run test: `lock-fails-but-stays-held`.

**How it showed.** Of 400 locks that one client took at once, a quarter failed with "the Txn has applied". Their callers never released them.

**Cause.** A lock's Txn commits, and then lists the lock's prefix. That listing claimed 8 MiB only then, and a refusal became "outcome unknown".

**Mend.** A Txn that writes waits for that room before it commits, and is refused with no effect if none comes. While any shard seems stopped, it also reads its ranges once beforehand.
After the commit, a listing that is refused is tried again.

**Cost.** One caller takes about 60 locks at a time, and the others wait. Our first try let them fill its whole share, and 147 calls of 400 were refused at the door.

**A second mend.** A shard that stopped between the commit and the listing, for the gateway's whole timeout, still gave that error. Now the listing is tried for as long as the caller waits, unless the gateway is cut off.
`TestALockWhoseListingFailsIsNotLeftHeld` lost listings for good, which no gateway can answer. It now loses them for three times the timeout, and demands the lock.

**What cannot be mended.** A caller whose own deadline passes, or whose gateway is cut off just then, hears "outcome unknown". A lost reply leaves the same doubt with etcd. To undo the put would make the Txn no longer atomic, and needs the shard that has stopped.

**Test.** `TestALockThatIsTakenIsNeverReportedAsFailed`.
