# L38: a reply was confirmed beside an old log

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: [L22](bug-l22-confirmed-beside-a-fallback.md), by the other way to confirm.

**How it showed.** By reading, and then in a test that sets the old log's length by hand. A replica can catch up while it still keeps an [old log](bug-l7b-kept-signatures-again.md) that is longer than the shard's.
It then confirmed a reply that a client brought, though a waiver would have taken it back to a log without that. No run has lost a write so.

**The cause.** Only confirmation by the audit waited for a fallback to go. Looking a reply up in the replica's own history did not.

**The fix.** That waits too (`internal/witness/recheck.go`).

**Test.** `TestNothingIsRecheckedBesideAnOldLog`.

**The cost.** None beyond that of L22.
