# Under rules 5, a payer that could not read its records paid twice

> **Current.**

An independent, model-run test found it, by the script `rules-5-blind-payer-repeat-pays-twice`.

**How it showed.** A firm that may write an inbox, and not read it, made one of a named batch's two payments. The inbox was emptied, and the repeat made that payment again.

**Cause.** A later copy whose look was denied left the question to its transaction, which under rules 5 cannot see a delete.

**Mend.** Where neither the copy nor its transaction can see a delete, only the first copy pays. The others say `unknown`. A firm that may only create is not affected, as it cannot put a deleted key.

**Cost.** If such a payer's first copy dies or is refused, no repeat under that idempotency key pays.

**Test.** `TestAPayerThatMayNotReadItsRecordsPaysOnceUnderEachName`.
