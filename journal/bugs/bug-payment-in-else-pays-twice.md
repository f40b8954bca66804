# A payment under `else` paid twice after a restore

> **Current.**

An independent, model-run test found it, by the script `payment-in-else-pays-twice`.

**How it showed.** A payment said `if create_revision(record) > 0, then get it, else pay and put it`. A restore lost only the record, and the repeat paid again. With no restore, its repeat got 403 once a right had lapsed.

**Cause.** Only a put in the first branch counted as a record, so this one left no marks, and no denial was held against it.

**Mend.** A record is a key that a branch puts, and that sends a repeat to the other branch. For `else` that means that every comparison demands one of its keys to exist. `Txn.Records` has that rule, and marks, denials and policies all go by it. This is a part of rules 6.

A waiver was `create_revision != N`, which follows from an absent record. Beside `> 0` it would have sent a record that was created at N to the branch that pays. So it is now `create_revision < 2⁶¹ + N`, which holds of any key.

**Cost.** Such a payment leaves marks, as any other does. A transaction whose `else` can also be taken for another comparison has no record, since its repeat may take `else` even with no restore.

**Test.** `TestARecordGuardsAPaymentInTheSecondBranchToo`, and `TestAPaidPaymentIsNotCalledDeniedOnceItsRightsAreGone`.
