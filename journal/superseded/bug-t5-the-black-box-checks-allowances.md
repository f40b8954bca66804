# T5: the black-box check's allowances

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Without them it found [H36](bug-h36-last-commit-of-a-run-dropped.md) and [H37](bug-h37-dropped-before-it-was-confirmed.md).

**How it showed.** Found by the review of fc58454. `blackbox` passed runs in which thousands of true receipts were given up, and helped some scenarios to pass.

**The cause.** Each allowance was added for one failure, and excused far more than that.

**The fix.**

| It accepted | It now demands |
|---|---|
| Any number of receipts of `zombie`, which was evicted first | None is given up. The rogue is not evicted, but told to stop |
| `end-terms` was evicted before its receipts were judged | All are confirmed while it is at work |
| Any number of receipts, for an admitted loss and in `farewell` | None is of a write that changed its key. For each gateway and shard, there are no more than the record has other results from 5 s before the faults began until the disk was lost |
| `storm` was not asked about receipts | None is given up |
| Nor were the three runs whose cut outlasts `grace` | Only those that wait for `grace` may be given up. Released reads were allowed too, until [H101](bug-h101-dropped-before-the-next-report.md) was mended |
| A withholder was made honest before any key was read back | Keys, histories and the export are read while it is at work |
| `floor+wipe` ran an audit, so that a join grant would count | It is played without that first, and then as before |
| Rogues' unions had no check of receipts offline, and no planted stale read | They have both |

`zombie+evicted` and `end-terms+evicted` are new, and keep the old demands on an eviction. A gateway's log now says how many of the receipts that it gives up are of writes.

**What is still allowed.**

- *Receipts of a server that is exposed or evicted.* Nobody audits it any more.
- *Reads in a part of a log that its server has admitted losing,* with a disk that the check took. That is [H102](bug-h102-reads-of-a-lost-stream.md), which has no fix.
  `farewell` had an allowance for all that server's reads, and gave up about a thousand. That was [H103](bug-h103-streams-that-a-witness-missed.md), and it now has none of its own.
- *Receipts wait while `zombie` or a withholder is at work,* which is [P29](bug-p29-witness-that-confirms-nothing.md). Once it stops, all must be confirmed.
- *Without the audit, the wiped replica in `floor+wipe` may wait for the paused one,* and must then say so. One run of four did. Its replay starts at a checkpoint of that server's, and the other grant can name an earlier entry.
  Only the paused server has the log between the two, and without that a rogue could start a newcomer on a side branch. So the audit stays, in the second half, to make sure that the floor is tested.
- On several machines a host has no record of the calls. So it refuses any write that is given up, but does not bound the reads.

**Tests.** `TestOnlyKnownCausesAllowGivingUpAReceipt`, and the check itself.

**The cost.** Two more unions in a whole run.
