# L1522, L1243, L1527, L626, L211: what was left of old and unchecked copies

> **Current.** Closed.

**Found by** the project's own scenarios and simulator. Each of those bugs' entries names a rest.

| Rest | Why it loses no write in silence |
|---|---|
| An earlier build's manifest gives a short base (L1243, L1527) | `adopt` goes by the disk and not by its manifest, and [refuses it](../origins-of-a-successors-bases.md). `backup --keep-disk` then describes it afresh (`TestAStandInsBackupIsRefusedIfItsManifestLeftItsWritesOut`) |
| A manifest alone does not show that its copy is sound (L211) | `adopt` refuses the damaged copy. The shard is then [recovered from the best that is left](bug-h2032-a-successors-shard-stops.md), and the loss is named first (`TestASuccessorsShardWhoseBaseIsLostIsRecovered`) |
| A copy has lost both of its marks (L626) | It was closed cleanly, so the disk's own checks notice each other file that is cut or missing (`TestACopyThatHasLostBothMarksIsWholeOrFails`). Its rows still say that it is old |
| A disk that a build before 13fd760d has adopted cannot leave its successor (L1522) | No such build was released. `adopt` refuses the disk, and leaves it as it is |
