# L3122: a gateway started in silence on damaged files of receipts

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** With a `.blob` file cut or missing, a gateway started and called itself healthy. Half of its receipts were gone.

**Cause.** [The tally](bug-l2087-receipts-lost-to-one-bit.md) lies in the index. Pebble opens the files with the receipts themselves only when one is asked for.

**Fix.** A start compares those files' size with what the index expects, and reads up to 256 MiB of receipts.

**Cost.** That reading, at each start. It was not measured.

**Limit.** To read a larger archive could take hours, so a flipped bit in the rest shows only as an error when its receipt is asked for.

**Test.** `TestDamageToTheReceiptsOwnFilesIsReported`.
