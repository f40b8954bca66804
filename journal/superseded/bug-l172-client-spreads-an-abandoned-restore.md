# L172: a gateway spread a restore that the firms had abandoned

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. For a server, see [L173](bug-l173-server-obeys-an-abandoned-restore.md).

**How it showed.** A developer followed up a reviewer's lead, on real processes. Seven firms signed a restore and did not use it. The shard's three holders went down in turn, their seats moved, and a write was confirmed.
A gateway was then restarted on the file with the restore. The shard went back to its first holders, and a read that missed the write was confirmed.

**Cause.** Every member took a restore from its file, even one [marked as unpublished](bug-a19-unpublished-amendment-spreads.md). Only servers need to.

**Fix** (`StartingCharter` (`client/ready.go`)). Gateways, auditors and Go clients leave it out, and learn it from the servers.

**Cost.** None that was seen.

**Test.** `TestClientThatStartsOnAnAbandonedRestoreLosesNoConfirmedWrite`.

On real processes the restarted gateway now spreads nothing, and the write is kept.

**Attacked.** By another tester, on real processes and with no seat moved. An abandoned restore was signed on copies, which were merged. No server learnt of it from gateways on old or empty directories, from `charter fetch`, or from a gateway that a later amendment in that file enrols.
When the restore was used, gateways that had been started on its file learnt it from the servers. Auditors and Go programs were not run.
