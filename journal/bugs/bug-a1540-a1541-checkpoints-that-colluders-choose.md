# A1540 and A1541: two colluders could frame a stand-in by the checkpoint in a receipt

> **Current.** Fixed.

A stand-in's vouch has no results, so the other two members can complete it to a receipt with any checkpoint. No proof may exist against an honest server, however many others cheat.
[A1225](bug-a1225-claim-on-a-false-root.md) had asked what lies *under* such a root. These two come from asking *where* the checkpoint is. In the simulator, the verifier found an unchanged server guilty of each.

**A1540: too far back.** The stand-in vouches for an entry, fills from a true root, and runs the entry. Only then does it get the receipt, whose checkpoint is an invented one below its own.
A copy passes over such a checkpoint, as it may have been truncated. But a claim named the receipt's checkpoint, so the server signed a root that it had never seen, with a record that its claim lacked.
A member now makes a claim only on a receipt whose checkpoint is the one that it has itself at that entry. A follower also holds each receipt against its own results, which proves the colluders guilty.

**A1541: ahead.** The checkpoint lies beyond the receipt's own entry, on a fork. The stand-in filled from it, which moved the head of its ledger there while its epoch was open. Its next answer and its last vouch were a fork.
A copy that is shown such a receipt now diverges, and so does not fill. To refuse it in `Vouches.Agree` would be earlier, but the reference judges the receipts in steps by that, and builds would then differ on results.

**Tests.** `TestAReceiptWithAFalseOldCheckpointFramesNobodyByAClaim` and `TestAReceiptWithACheckpointAheadLeadsNobodyOntoAFork`.
