# P14: a shard waits if one replica restarts after a crash while another is down

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. To serve would risk a stale read and a lost write.

**How it showed.** A is down. B crashes, and starts again on its own disk. B and C run, reach each other and have every write, and the shard refuses all calls until A is back or the firms sign a waiver.

**Why no fix is possible.** Take a second run. C is cut off, and A and B acknowledge a write. B's disk then goes back to a copy from before that, and A is cut off in place of C. B and C have the same bytes on
their disks in both runs, and get the same messages, so they do the same. If they serve in the first, they deny an acknowledged write in the second. One old disk and a partition are both faults that must cost no right answer.

**What was tried.** A build that joins on one grant loses acknowledged writes in that second run. Only something outside the disk can tell the two apart: a counter in hardware that cannot go back, or a fourth server's
signature before any write is acknowledged by two replicas alone. The first is not assumed of the firms' machines. The second is another protocol, which stops in its turn when that server is down.

The argument is about a machine that has lost its memory. If only the process has crashed, a mark in memory of each synced batch could vouch for the disk, as the token of a planned stop does. That has not been built:
a farewell also names the one peer whose grant will do, and without that a rogue could join as two processes, each on one grant.

**What is done instead.** After a planned stop one grant is enough. Otherwise `status` names the shard and the server that it waits for, and a waiver replaces that server.

**Tests.** `TestShardServesAfterACrashWhileAnotherReplicaIsDown`, which is expected to fail.
