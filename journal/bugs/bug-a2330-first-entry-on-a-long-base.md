# A2330: first entry on a long base

> **Current.** Fixed.

**Found by** reading the code, while mending A2072.

**How it showed.** A closer takes up to 96 MiB without receipts from its peer, and must then vouch for the entry that opens the next epoch. Challenged, it stayed suspected until `retention` ended, or admitted a loss if there were over 2,176 entries. It was shown on one witness, and not on real processes.

**Cause.** Every answer replayed from a root with a receipt, and none can reach that far.

**Fix.** That entry is empty, so its vouch gives nobody a result. A server that cannot replay it answers with the entry and the epoch's certificate (`evidence.Opening`). It keeps the certificates of its epochs until their first entries are truncated.
The answer only clears, so it can frame nobody.

**Options not taken.** An answer of many files would let one challenge cost a replay of 96 MiB of entries, and many times that in nodes, and the honest server would be suspected meanwhile.
A bound on bases changes how epochs close, and a stand-in, which runs nothing, cannot count checkpoints. A replay forward to the next receipt can be made just as long.

**Cost.** A row on disk for each epoch. The answer does not bear out the vouch's state root. A member that has worked out another root refuses it, and goes on suspecting.
Any other member is now satisfied by it, where a rogue with a false root in that entry used to need an admission of loss. Older programs do not know the answer, and go on suspecting as they did.

**Tests.** `TestAMemberCanDefendAnEpochsFirstEntryOnALongBase`, `TestAnOpeningClearsNoRootThatTheMemberKnowsToBeFalse`, and the vectors `opening-*`.
