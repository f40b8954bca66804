# L2412: the backup of a server that is catching up lacks earlier writes

> **Current.**

**Found by** an independent, model-run test of the fixes to recovery. It is a rest of L641.

**How it shows.** A server is backed up after a restart, before it has its seat. The command names no shard, and a restore from it lost 38 of 100 earlier writes.

**Cause.** `member.Unreceipted` looks only at seats, and at the server's own head.

**Open,** with no test and no fix tried. The backup should wait for, or name, each shard that it holds with no seat.
