# L2210: a log that had lost many synced writes was taken for one torn batch

> **Current.** Fixed.

**Found by** an independent, model-run test of the core, at 13fd760d.

**How it showed.** The council was down while 400 puts were acknowledged. All servers crashed, two members' newest log files were cut to half, and the third member stayed away. The two warned of a torn batch, and served put 174 for put 399.

**Cause.** Recovery knew only the index's mark, which lags. What is left of a cut file is, byte for byte, a log whose last batch is torn.

**Fix.** A small file, `log-length`, says how long the newest file has been after a sync. A shorter or missing one is damage. The earlier release ignores that file.

| Option | Verdict |
|---|---|
| The length in each batch's header | Changes the format, and misses a cut at a length that the file once had |
| Files of one fixed size | Every start and every backup would add 64 MiB |
| A second file, synced whenever the log grows | Doubles the syncs of large batches |
| The same, written at once and synced with a file's first batch and then at most once a second | Taken |

**Cost.** One small write when a file grows, and at most one more sync a second.

**What remains.** After a power cut the length may be a second old, and zeros in place of the end change no length. Such a disk counts as an old one, which the councillors' seals reveal (P16).

**Tests.** `TestALogThatHasLostManySyncedBatchesIsNotTakenForTorn` and `TestDamageInTheLogIsNotATornTail`.
