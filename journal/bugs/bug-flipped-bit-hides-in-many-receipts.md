# A flipped bit lost a kept receipt, and nothing said so

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `flipped-bit-hides-in-many-receipts`.

**How it showed.** A bit flipped in one of 5,500 large receipts. The gateway started and called itself healthy, and could not give that receipt.

**Cause.** A start reads only the newest 256 MiB, and nothing read the rest. A receipt has one copy.

**Fix.** A scrubber reads all receipts after each start, and then a day after each pass. The log and `status` tell of any that cannot be read.

**Cost.** Up to a tenth of a core during a pass. Each start begins at the oldest day again.

**The loss** stayed open at first. Each finished file now gets [parity](../../internal/gateway/archive/parity/parity.go), and a read that fails repairs the file and tries again. Files of earlier programs get theirs in the background, and those programs ignore it.

| Option | Why, or why not |
|---|---|
| Read everything at the start | It keeps a gateway with terabytes down for hours, and brings nothing back |
| A second database | It doubles the room and the syncs, and a firm that goes back to an earlier program leaves it stale |
| Find the bit from the block's checksum | It needs no room, but mends no lost sector, and no footer |
| One block of XOR for each 32, with a checksum for each | Chosen. It takes 3.2%, and one more read of each new file, from the page cache. No call waits for it |

A test that flips bytes all over every file found a second bug. Pebble 2.1 panics if the footer of a file of receipts is damaged, which ended the gateway. Reads now catch that. Pebble also names no file to its listener for a damaged receipt, so the number is taken from the error's text, and a test guards that.

**What is left.** Parity mends neither a lost file, nor two blocks of one group. The live log gets parity only at a clean stop, so a crash *and* damage to that log lose receipts. The gateway then refuses to start, as before.

**Tests.** `TestAFlippedBitLosesNoReceipt`, `TestNoFlippedBitInAnyFileLosesAReceipt`, `TestAMergeThatMeetsDamageGoesOn`, `TestDamageThatAStartMissesIsFoundUnasked`.
