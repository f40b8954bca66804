# With access rules as the manual gives them, some locks could never be taken

> **Current.**

Found by an independent, model-run test: `leased-put-needs-a-stamp-key`.

**How it showed.** The rules denied by default, and opened just the leases' prefix that the manual names. Each put with a lease whose key fell in the leases' shard was denied.

**Cause.** Such a put also gets an absent key, so that it has a second shard. That key lay outside the prefix.

**Mend.** It takes a key that the gateway may read, under any prefix. If there is none on another shard, it does without.

**Cost.** None.

**Test.** `TestAPutWithALeaseHasTwoShards`.
