# A payer that could not read its records could never use one's name again

> **Current.**

An independent, model-run test found it, by the script `named-batch-never-pays-a-reused-record`.

**How it showed.** Under rules 6 and behind nginx, a firm that may write an inbox, and not read it, made a new payment with a record that had been deleted. It was never paid, and heard that the record exists.

**Cause.** [An earlier mend](bug-named-batch-pays-twice.md) had such a firm ask for a key that was never written, since it may not learn when one was deleted.

**Mend.** It asks only that the key is absent, and [only its first copy pays](bug-rules-5-blind-payer-repeat-pays-twice.md), as under rules 5.

**Limit.** From reading, and not tried: a first copy that is held up could pay a second time if the firm is granted `read`, another copy pays, and the record is deleted, all within that copy's timeout.

**Test.** `TestAPayerThatMayNotReadItsRecordsPaysOnceUnderEachName`.
