# L560: an evicted server with the last copy could not be a survivor

> **Current.** Fixed. It is [L127](../superseded/bug-l127-early-eviction-of-the-last-copy.md) in the third design.

**How it showed.** All three members go down, and the firms evict one, which they take for dead. It returns with its disk, and the other two without theirs. The council certified a `recover` that named it, and nothing followed. The whole shard was lost, to two lost disks.

**Cause.** A survivor must lead the next epoch, and an evicted server can have no seat. Nor does any server listen to it.

**Fix.** A `recover` that names an evicted survivor makes it draining. The firms trust a survivor with the whole base anyway, and evict it again when it has handed over.
The other way was an exception at each of a dozen places that shut an evicted server out. `status` does not ask evicted servers, so the firms must name one themselves.

**Test.** `TestAnEvictedServerWithTheLastCopyCanBeTheSurvivor`.
