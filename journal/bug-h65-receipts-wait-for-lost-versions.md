# H65: receipts wait for versions that every replica has lost

> **Current.** Open. No wrong answer is given.

**How it shows.** With no rogue. Three disks are lost in turn, each before the older versions have been fetched, as in [H49](bug-h49-old-disk-waits-to-hand-over.md). Receipts from before that are neither confirmed nor given up.
They still waited after five minutes, and so would a `Confirm` that covers them.

**Cause.** Their signer's log is gone, so a witness [looks them up](../internal/witness/recheck.go) in its own history. While that has a gap it tells the client to wait, and this gap is never filled.

**Left to try.** Give them up once both peers have said that they lack the same versions. It will not do to count fruitless asks, as a move does: a short partition would then cost true receipts.

**Test.** `TestReceiptsAreSettledAlthoughAllHaveLostTheOlderVersions`, which is expected to fail.
