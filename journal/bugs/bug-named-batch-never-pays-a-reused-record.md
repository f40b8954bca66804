# A payer that could not read its records could never use one's name again

> **Current.**

An independent, model-run test found it, by the script `named-batch-never-pays-a-reused-record`.

**How it showed.** Under rules 6 and behind nginx, a firm that may write an inbox, and not read it, made a new payment with a record that had been deleted. It was never paid, and heard that the record exists.

**Cause.** [An earlier mend](bug-named-batch-pays-twice.md) had such a firm ask for a key that was never written, since it may not learn when one was deleted.

**Mend.** It asks only that the key is absent, and [only its first copy pays](bug-rules-5-blind-payer-repeat-pays-twice.md), as under rules 5.

**A hole in the first try.** Each copy judged by its own charter whether it may read. After a grant of `read`, a second copy could so pay while the first was held up. The copies now settle by a third claim whether the first pays alone.

**Cost.** Under rules 6, each copy that joins a call makes one more claim for each payer, and so does a first copy that may not read a record. Other first copies pay nothing more.

**Tests.** `TestAPayerThatMayNotReadItsRecordsPaysOnceUnderEachName` and `TestNoCopyOvertakesOneThatMayNotReadItsRecordsAfterAGrant`.
