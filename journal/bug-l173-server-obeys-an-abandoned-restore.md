# L173: a server obeys a restore that the firms have abandoned

> **Current.** Open. Destroy every file with a signed restore that you do not use.

**How it shows.** As [L172](bug-l172-client-spreads-an-abandoned-restore.md), and found with it, on real processes, but a server is started on the file. It spreads the restore, which names the seats of its day and awaits no later holder.
With all three seats moved since, a confirmed write was lost. With two moved, the one holder that had stayed brought it along.

**Cause.** To start a server on that file is how a restore is carried out. Neither its disk nor the file says that the firms have changed their minds, and the signatures never lapse.

**What is left to try.** These were worked out on paper, and none was built.

- A flag of `serve`, without which a restore is left out like any unpublished amendment. That ends the slip, and is small. But the documented steps of a restore would no longer work as they stand.
- A server refuses a restore if its disk knows a later move. The server in this run was down, and knew of none. And a true restore would be refused if a seat had moved just after a disk was described.
- A server takes a restore only on a disk that is empty, a fresh copy, or just described. An empty disk would still spread it, and [`checkRestoredFrom`](../internal/server/backup.go) would no longer catch a start on the wrong disk.
- A server asks the others first, and goes on only if servers of two more firms were started on the restore too. That needs new frames.

**Test.** `TestServerThatStartsOnAnAbandonedRestoreLosesNoConfirmedWrite`, which is expected to fail.
