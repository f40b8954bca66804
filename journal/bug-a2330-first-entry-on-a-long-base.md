# A2330: first entry on a long base

> **Current.** Open.

**Found by** reading the code, while mending A2072.

**How it shows.** A rogue's very long base can leave honest members unable to defend an epoch's first entry.

**Cause.** A closer takes up to 96 MiB without receipts from its peer, and must then vouch for the entry that opens the next epoch. No answer can replay that far. Challenged, it stays suspected until `retention` ends, or admits a loss if there are over 2,176 entries. It has been shown on one witness, and not on real processes.

**Mend to try.** Let an answer span several files, or bound a base by `evidence.Reach`. The second changes how epochs close, so the model comes first.

**Test.** `TestAMemberCanDefendAnEpochsFirstEntryOnALongBase`, marked as expected to fail.
