# L65: a fork goes unproven if a witness is away for over twice `grace`

> **Current.** Open. The threat model has always named this limit, but no test showed it.

**How it shows.** A rogue leader has a write acknowledged by one follower, which then goes down before it learns that the write is committed. The rogue goes on with the other follower, on a branch without the write.
Some days later the first returns, skips to that branch, and drops the write. No disk was lost, and nobody holds a proof. The write was never confirmed.

It takes a client that has lost its receipt, or never reaches the follower that stays. Any other proves the fork.

**Cause.** The witness that stays keeps its verified log for the absent one for only `grace` beyond the release. A proof needs both branches at one position.

**Why it is open.** To keep that log for as long as a witness is away costs 32 bytes for each entry of a shard at full load, and a rogue witness could stay away for ever. A sample of it will not do, since the rogue chooses the position.
No fix has been built. One that is left to try: a replica that returns could keep a tail that it had acknowledged, as it keeps a lost branch, so that the write is at least listed.

**Test.** `TestForkIsProvenHoweverLongAWitnessIsAway` is marked as expected to fail.
