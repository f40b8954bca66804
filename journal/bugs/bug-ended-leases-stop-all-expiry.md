# After many leases had ended, a restarted gateway ended no more

> **Current.**

Found by an independent, model-run test: `ended-leases-stop-all-expiry`.

**How it showed.** After some hundred thousand leases had come and gone, a restarted gateway never freed a dead holder's lock.

**Cause.** It lists the leases before it watches them, and each that has ended leaves a tombstone. After 10 s it gave the listing up, and began again from the first.

**Mend.** Each page has the 10 s, and the listing goes on for as long as it gets further. A gateway whose listing was slow keeps watching when no lease is left, so that it need not list again.

**What remains.** That listing, and `lease list`, still get slower with each lease that ends.

**Test.** `TestALeaseEndsThoughListingTheLeasesTakesLong`.
