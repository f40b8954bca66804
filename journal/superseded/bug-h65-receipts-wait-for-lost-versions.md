# H65: receipts wait for versions that every replica has lost

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. No wrong answer was given.

**How it showed.** With no rogue. Three disks are lost in turn, each before the older versions have been fetched, as in [H49](bug-h49-old-disk-waits-to-hand-over.md). Receipts from before that are neither confirmed nor given up.
They still waited after five minutes, and so would a `Confirm` that covers them.

**Cause.** Their signer's log is gone, so a witness looks them up (`internal/witness/recheck.go`) in its own history. While that has a gap it tells the client to wait, and this gap is never filled.

**The fix.** The witness gives such a receipt up once both peers have answered that they lack the next version, and that has stood for 20 s (`lostVersions` (`internal/server/history.go`)).
A peer that is exposed or evicted counts as lacking it. Silence does not, or a short partition would cost true receipts.

**Tests.** `TestReceiptsAreSettledAlthoughAllHaveLostTheOlderVersions`, `TestReceiptsWaitForVersionsThatASilentPeerMayHave`.

**The cost.** If both honest replicas lack the versions, a rogue that denies having them can have true receipts given up. That takes two lost disks, and `Confirm` then fails where it would have waited.

**Attacked since,** by reading. A missing version leads only to "wait" or "gone", so a rogue's denial can have no receipt confirmed. An honest peer that has yet to get the versions from a silent leaver also counts as lacking them.
