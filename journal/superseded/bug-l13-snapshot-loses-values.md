# L13: a snapshot after a fork silently lost values

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. After a fork, an honest replica installed the other's snapshot and said that it had recovered. It lacked the values of hundreds of confirmed records.

**The cause.** When a staged record replaced an old one, the staging deleted whatever it had at the old one's revision. On the other branch that revision was another key's.

**The fix.** It deletes only a version whose hash is that of the replaced record. And a snapshot of another branch is now fetched from nothing, after the replica has given way: [descent.md](descent.md).

**Tests.** `TestBugSnapshotAfterAForkLosesValues`, and `TestSnapshotOfAnotherBranchKeepsEveryValue` for the staging alone.

**The cost.** The loser of a fork fetches the whole shard, and not only what differs.
