# L65: a fork went unproven if a witness was away for over twice `grace`

> **Current.** Fixed for a witness that is down. Open for one that the rogue goes on feeding while the two witnesses are apart.

**How it showed.** A rogue leader had a write acknowledged by one follower, which then went down before it learnt that the write was committed. The rogue went on with the other follower, on a branch without the write.
Some days later the first returned, skipped to that branch, and dropped the write. No disk was lost, and nobody held a proof. The write was never confirmed.

It takes a client that has lost its receipt, or never reaches the follower that stays. Any other proves the fork.

**Cause.** The witness that stays kept its verified log for the absent one for only `grace` beyond the release. A proof needs both branches at one position.

**Fix.** The branches part within what the absent witness has verified, and differ everywhere after that. So the one that stays needs only the first part that the other has yet to match.
It now [shelves](../internal/witness/shelving.go) that part where it would have dropped it, or let restarts crowd it out. The shelf is compared like an inheritance, and is kept until it is matched, or that witness is evicted or exposed.
The write is still lost, but the fork is proven.

**Tests.** `TestForkIsProvenHoweverLongAWitnessIsAway`, `TestShelvedLogOutlastsARestart`, `TestLongForkIsNotCrowdedOutWhileAWitnessIsAway` and `TestShelvedLogIsFreedOnceItsWitnessIsBack`.

**Cost.** For each witness that is away, 32 bytes for each entry of about one `grace`, or of a million entries if that is more. A server that is gone for good must be evicted to free that. A stored run has a new origin.

**What is open.** The shelf is bounded, to that many entries and to 64 streams. A rogue that reaches both witnesses while they are apart can fill it, and fork only then.
It cannot be unbounded, since a rogue witness could stay away for ever and fill honest disks. A sample will not do, since the rogue chooses the position.
`TestForkIsProvenAlthoughTheShelfWasFilledFirst` is marked as expected to fail. Nor does a successor keep what it inherits of a shelf for longer than any other verified log.
