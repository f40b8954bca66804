# Parity was made from a file that was damaged already

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `parity-seals-in-the-damage`.

**How it showed.** A bit flipped in the manifest or the log of a running gateway. After a clean stop it refused to start, and no receipt could be had. No release had parity.

**Cause.** Those files got their parity at the stop, from the disk.

**Fix.** The manifest gets parity at each sync, from the bytes in memory. A clean stop first writes the log's receipts into a table.

**Cost.** The manifest is held in memory, and each change of it costs one more small sync. A stop writes up to 64 MiB.

**Test.** `TestABitThatFlipsWhileTheGatewayRunsLosesNoReceipt`.
