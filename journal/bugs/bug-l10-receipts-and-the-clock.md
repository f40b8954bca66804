# L10: one wrong reading of the clock deleted all kept receipts

> **Current.** Kept receipts expire by the time for which their archive has been open, and never by the wall clock.

**How it showed.** Found by the review of fc58454. One write while a gateway's clock was a year ahead deleted every receipt that `--keep-receipts` had kept. So did setting a clock that had started in 1970.

**Cause.** Each write deleted the days that lay more than the term before its own time.

**Fix.** The archive counts its own age, by the monotonic clock and across restarts, and notes for each day the age at which it last got a receipt. A day is deleted when that is more than the term ago.

**Tests.** `TestBugOneWrongReadingOfTheClockDeletesKeptReceipts` and `TestReceiptsAgeAcrossRestarts`.

**Cost.** One more row in the archive, written once a minute. Time for which a gateway is stopped does not count, so its receipts stay that much longer.
