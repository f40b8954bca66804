# A second restore brings back writes that the first gave up

> **Current.** Open, with no fix: no surviving byte has the right answer.

**Found by** an independent, model-run test on real processes. Its script is `second-restore-revives-given-up-writes`.

**How it shows.** A restore gives up 20 writes. The shard is lost again. The only backup is from before that restore, and goes over `retention` beyond its base. The commands warn, and the key then has a given-up value.

**Why no fix is possible.** Take two runs that differ only in the value that the first restore kept. That value was replaced, and has expired, before the later backup was taken. In both runs every disk and the earlier backup are then destroyed. All that is left of the value is a salted hash: `TestANewerBackupMayLackWhatARestoreHasKept` searches every row. So no program can give the kept value in both runs.
[Within `retention`](bug-l1521-given-up-writes-return.md), or with any archive or backup from the first restore on, nothing returns. Otherwise these choices are left:

| Choice | What it does |
|---|---|
| Go on from that backup, and say so before the firms sign | Chosen. Every value was once acknowledged, the shard is as it truly was at one moment, and nothing that a disk holds is lost |
| Restore the shard empty, and salvage the backup | Nothing returns, but every record is lost until it is written again, with no history. Balances cannot be written again |
| Have the shard drop each record above the first base | The kept value is still lost, and now so is the last one that anybody has. A delete needs a client's signature, or a history would show a write that nobody made |
| Have each backup keep the state of the one before | It helps only if the first restore used that very server's previous backup. A server that is never backed up again would keep that state for ever |
| Have `status` warn until the new era has a backup | It mends nothing, and no server knows whether a backup still exists |

None of the last four was built. The guide's last step now has the firms keep the source that a restore has used.

**Test.** `TestASecondRestoreFromAMuchNewerBackupRevivesNothing` is marked.
