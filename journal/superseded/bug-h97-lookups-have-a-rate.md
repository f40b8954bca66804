# H97: hundreds of thousands of receipts of a lost log take over a minute

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is what [H96](bug-h96-lookups-take-minutes.md) has left. No answer is wrong, and no data is lost.

**How it shows.** A witness looks up some 3,600 receipts a second for one firm. And it gives up one whose key has been written 65,536 times since.

**Cause.** Lookups are bounded, so that no firm can take all of a witness's time or memory. An outage can leave any number of receipts.

**Why it stays.** Any rate is too low for some outage, and a higher one is only speed. The receipts wait on the client's disk meanwhile. To reach further back than 65,536 writes would let one firm's lookups take any time.

**Test.** `TestAQuarterOfAMillionReceiptsAreLookedUpInAMinute`, which is expected to fail. It shows the rate.
