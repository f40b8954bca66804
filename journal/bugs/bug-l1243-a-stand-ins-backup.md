# L1243: a successor dropped what a stand-in's backup held, and could then never serve

> **Current.** Fixed.

A shard has a stand-in, every disk is lost, and the firms found a successor on backups. A full member's backup has the records up to entry 58. The stand-in's is later, and has entries 39 to 104, with a receipt for 90.
Its manifest showed no receipt, as it lacks the records, and a backup has no tail. So `charter succeed` chose 59, the last epoch's base, and gave up writes that the two copies held between them.

Worse, `adopt` froze the stand-in's copy, for having a receipt beyond the base. A frozen copy supplied nothing, and only it had entry 59. The shard stayed in epoch 0.

- A manifest now shows a copy's newest receipt beyond its gap, and the base goes on to there if the copies together lead to it. An older manifest lacks that field, and gives the base that it did.
- A frozen copy supplies entries. They are asked for by hash, so they cannot lead anybody onto a branch that was given up, as its receipts could.

Test: `TestASuccessorJoinsAStandInsBackupToOlderRecords`.

It was found by founding a successor in the middle of simulated storms, on surviving disks or on backups, half of them under payments. One run in 1,800 showed it. In six more a stale copy stayed frozen, in runs with a disaster besides, as one that has missed two eras does.
That harness is not kept, as it had to switch off the oracle's check of histories.
