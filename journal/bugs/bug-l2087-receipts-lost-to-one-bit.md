# L2087: one flipped bit lost kept receipts in silence

> **Current.** Fixed.

**Found by** an independent, model-run test of other stores' public reports.

**How it showed.** With a bit flipped near the end of the manifest or the log, a gateway started with 20 receipts of 40, said nothing, and deleted sound files.

**Cause.** Pebble cannot tell that from a write that a crash has torn, and nothing outside it knew better.

**Fix.** Each batch adds its number of receipts to one row, by a merge, and a file beside the database then gets the sum. A start first opens the database only to read, and refuses if the row falls short.
A row with the newest count would not do: a damaged manifest loses older batches, and keeps the newest.

**Cost.** A second sync for each batch, and the log is read twice at a start. Neither was measured.

**Limit.** The loss is reported, and not undone. Receipts that older programs added are not counted.

**Tests.** `TestOneFlippedBitLosesNoReceiptInSilence`, `TestTheTallyOutlastsAProgramThatKeepsNone`.
