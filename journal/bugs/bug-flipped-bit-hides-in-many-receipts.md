# A flipped bit lost a kept receipt, and nothing said so

> **Current.** The silence is fixed, and the loss is open.

**Found by** an independent, model-run test on real processes. Its script is `flipped-bit-hides-in-many-receipts`.

**How it showed.** A bit flipped in one of 5,500 large receipts. The gateway started and called itself healthy, and could not give that receipt.

**Cause.** A start reads only the newest 256 MiB, and nothing read the rest. A receipt has one copy.

**Fix.** A scrubber reads all receipts after each start, and then a day after each pass. The log and `status` tell of any that cannot be read.

**Cost.** Up to a tenth of a core during a pass. Each start begins at the oldest day again.

**What is open.** The receipt is lost, and the gateway starts, which is what the script looks at. To read everything at the start would keep a gateway with terabytes down for hours, and bring nothing back. Only a second copy would, which doubles each write and belongs on another device.

**Tests.** `TestDamageThatAStartMissesIsFoundUnasked`. `TestAFlippedBitLosesNoReceipt` is marked.
