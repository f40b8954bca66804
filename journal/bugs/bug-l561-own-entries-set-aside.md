# L561: a server asked others for entries that only it had

> **Current.** Fixed.

**How it showed.** A follower dies before it hears of its last receipt. Its stand-in begins at the leader's newer one. The other two members lose their disks, and the follower returns.
Nobody became full, and `status` advised a `recover` that lost every write since the follower's last receipt, though each was still on a disk.

**Cause.** The entries between the two receipts were only at the follower. It set them aside when it skipped to the newest receipt, and then sought them only at others.
With an hour's retention and a short outage the stand-in replayed the whole ledger, which hid the fault from the first scenario.

**Fix.** To bridge a gap, a server first looks among the entries that it has set aside.

**Test.** `TestAnAbsentMemberAndItsStandInHaveEveryWriteBetweenThem`.
