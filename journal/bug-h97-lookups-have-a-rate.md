# H97: hundreds of thousands of receipts of a lost log take over a minute

> **Current.** Open. It is what [H96](bug-h96-lookups-take-minutes.md) has left. No answer is wrong, and no data is lost.

**How it shows.** A witness looks up some 3,600 receipts a second for one firm. And it gives up one whose key has been written 65,536 times since.

**Cause.** Lookups are bounded, so that no firm can take all of a witness's time or memory. An outage can leave any number of receipts.

**Test.** `TestAQuarterOfAMillionReceiptsAreLookedUpInAMinute`, which is expected to fail. It shows the rate.
