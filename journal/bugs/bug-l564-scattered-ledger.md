# L564: nobody pieced a scattered ledger together

> **Current.** Fixed.

**How it showed.** After [L561](bug-l561-own-entries-set-aside.md) and [L563](bug-l563-last-records-outside-the-home.md), a search for more of their kind: up to six crashes, returns and drains, and then two lost disks.
In 5 runs of 240 every entry was on some disk, nobody became full, and `status` advised a `recover` that lost writes. After the fix, none of 480 did.

| Cause | Fix |
|---|---|
| A source with an older receipt was passed over, and never asked for its ledger | It is asked |
| A former stand-in's ledger ends beyond its last receipt, so nobody knew which point to ask it for | It is asked for the nearest receipt that any source has shown |
| A drained server is no candidate, so it was neither asked nor supplied | It is both, while two members lack the records |
| Two members that are gone for good never say that they lack them (found in 2 of 80 further runs) | Silence counts too. So a member that is cut off from both peers gives any candidate the ledger |

**Limit.** The advice goes by what the disks say at that moment. While a copy is still catching up, `status` may print a `recover` that loses writes, and a moment later one that does not.
In 80 runs that took the earliest advice and published it ten seconds later, no write was lost.

**Test.** `TestScatteredCopiesSurviveTwoLostDisks`.
