# H70: two empty disks beside an exposed server showed as a failed election

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The replicas give the reason `lost`, and `status` calls the shard `empty`.

**How it showed.** One of a shard's servers was exposed, and the other two started on empty disks. The shard was right to serve nothing. But `status` gave the reason `election`, and advised restarts, which cannot help.

**Cause.** Nobody hears the exposed server, so neither empty replica was shown a signature of its own, and neither knew that it had lost data. Asked whether it could vote for any log that it sees, each looked at its floor,
and forgot that it votes for no empty log. And the gateway called a shard `empty` only if all three holders said so.

**Fix.** A replica applies that rule too (`internal/server/stalls.go`) when it gives its reason. The gateway [counts a holder that is exposed or evicted](../../internal/gateway/shards.go) as having no log, if both others say that they have none.
So the advice is that for three empty logs (`docs/operations.md`), with a warning to keep that server's disk. A plain waiver would not help, so `needed_amendment` names one only if a former holder has a copy.

**Tests.** `TestStatusNamesALossBesideAnExposedServer`, `TestTwoEmptyLogsBesideAnExposedServerMakeAShardEmpty`.

**Cost.** None. Nobody votes or erases anything sooner.

**Reviewed, with no new test.** The new rule feeds only the reason in a status. One firm cannot have a shard called `empty`, as two holders must say so.
