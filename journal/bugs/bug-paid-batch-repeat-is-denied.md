# The repeat of a paid payment was called denied

> **Current.**

An independent, model-run test found it, by the script `paid-batch-repeat-is-denied`.

**How it showed.** A payment was made, and its firm lost its rights, or its gateway's key was rotated. The repeat was `denied`, which means "not paid". A transaction got 403 in the same way.

**Cause.** A denial speaks only of this copy, and was passed on without a look at the record.

**Mend.** `confirmDenial` lies behind every door. If a denied transaction has a record, and its firm was ever allowed to send it, the denial stands only once the record is seen to be absent.
If the record exists, the transaction takes `else`. If that cannot be learnt, or `else` writes, the outcome is unknown. This needs no new rules.

**Cost.** One or two more round trips for such a denial. A firm that has lost all rights to a record hears "unknown" of a new payment too.

**Test.** `TestAPaidPaymentIsNotCalledDeniedOnceItsRightsAreGone`.
