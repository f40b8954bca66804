# Lock failed, and the lock stayed taken with no holder

> **Current.**

Found by an independent, model-run test: `lock-fails-but-stays-held`.

**How it showed.** Of 400 locks that one client took at once, a quarter failed with "the Txn has applied". Their callers never released them.

**Cause.** A lock's Txn commits, and then lists the lock's prefix. That listing claimed 8 MiB only then, and a refusal became "outcome unknown".

**Mend.** A Txn that writes waits for that room before it commits, and is refused with no effect if none comes. While any shard seems stopped, it also reads its ranges once beforehand.
After the commit, a listing that is refused is tried again until the call's time is up.

**Cost.** One caller takes about 60 locks at a time, and the others wait. Our first try let them fill its whole share, and 147 calls of 400 were refused at the door.

**What remains.** A shard that stops between the commit and the listing, and stays so for the call's whole time, still leaves the outcome unknown in part. The key stays until it is deleted or its lease ends. `TestALockWhoseListingFailsIsNotLeftHeld` is marked.

**Test.** `TestALockThatIsTakenIsNeverReportedAsFailed`.
