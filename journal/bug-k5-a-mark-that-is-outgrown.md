# K5: if three disks go back unseen, a gateway that was away can serve a value older than it acknowledged

> **Current.** Open. No mend has been tried yet.

**Found by** an independent, model-run test of the documented limits, at 13fd760d.

**How it shows.** The ledger grows past the gateway's mark meanwhile.

**Cause.** `isLostAt` sees a loss only in a base that is no longer than the mark.

**Mend to try.** Mark the newest version seen, and have two members show it.

**Test.** No marked test has been written yet.
