# The rest of a batch, sent again under its idempotency key, was called unpaid

> **Current.** Mended.

An independent, model-run test found it, by the script `resent-rest-of-a-batch-is-called-unpaid`.

**How it showed.** A batch's gateway froze after one payment. The caller sent the other 59 through another gateway, under the same idempotency key. Each was `invalid`, which means not paid. The first gateway woke and paid them.

**Cause.** A different batch under a used name pays nothing, and reported that as the payments' outcome. But it cannot tell which payments the other batch has, as a claim holds only their hash.

**Mend.** It says `ok` where it finds the payment's record, and otherwise `unknown`, with the advice to repeat the first batch whole or give a new key.
To refuse the whole call would not do, since its other payers may have paid.

**Cost.** A key that is reused by mistake gives `unknown`, and only the error tells of the mistake. Three tests that expected `invalid` now expect that, and check that nothing is paid.

**Test.** `TestThePartOfABatchThatIsSentAgainUnderItsKeyIsNotCalledUnpaid`. The script passes on real processes.
