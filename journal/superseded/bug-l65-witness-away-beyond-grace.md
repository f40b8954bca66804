# L65: a fork went unproven if a witness was away for over twice `grace`

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed for a witness that is down. Open for one that the rogue goes on feeding while the two witnesses are apart.

**How it showed.** A rogue leader had a write acknowledged by one follower, which then went down before it learnt that the write was committed. The rogue went on with the other follower, on a branch without the write.
Some days later the first returned, skipped to that branch, and dropped the write. No disk was lost, and nobody held a proof. The write was never confirmed.

It takes a client that has lost its receipt, or never reaches the follower that stays. Any other proves the fork.

**Cause.** The witness that stays kept its verified log for the absent one for only `grace` beyond the release. A proof needs both branches at one position.

**Fix.** The branches part within what the absent witness has verified, and differ everywhere after that. So the one that stays needs only the first part that the other has yet to match.
It now shelves (`internal/witness/shelving.go`) that part where it would have dropped it, or let restarts crowd it out. The shelf is compared like an inheritance, and is kept until it is matched, or that witness is evicted or exposed.
The write is still lost, but the fork is proven.

**Tests.** `TestForkIsProvenHoweverLongAWitnessIsAway`, `TestShelvedLogOutlastsARestart`, `TestLongForkIsNotCrowdedOutWhileAWitnessIsAway` and `TestShelvedLogIsFreedOnceItsWitnessIsBack`.

**Cost.** For each witness that is away, 32 bytes for each entry of about one `grace`, or of a million entries if that is more. A server that is gone for good must be evicted to free that. A stored run has a new origin.

**What is open.** The shelf is bounded, to that many entries and to 64 streams. A rogue that reaches both witnesses while they are apart can fill it, and fork only then.
It cannot be unbounded, since a rogue witness could stay away for ever and fill honest disks. A sample will not do, since the rogue chooses the position.
`TestForkIsProvenAlthoughTheShelfWasFilledFirst` is marked as expected to fail. Nor does a successor keep what it inherits of a shelf for longer than any other verified log.

## Why no proof is possible

A proof needs both branches at one position. The witness that leaves has verified its branch only as far as the write. The one that stays may have been fed a common log of any length before, with no word from the other, and sees nothing at the fork.
If it keeps a bounded number of hashes, there is a stretch of which it keeps none, and the rogue forks there. The server need not have kept that stretch either, once it is released.

So one of the two witnesses would have to stop acknowledging when it has been apart from the other for as long as a shelf holds. But each sees the same if the server is honest and the other witness is a silent rogue.
That rogue's client can fill a shelf by its calls, and one firm would then stop a shard.

## A suspicion was tried, and frames an honest leader

An entry that a follower has acknowledged to the leader of its term is on a majority, and Raft never drops it. So a replica was made to remember its last such entry.
If its committed log later missed that, under the same roster, and it had not voted for the third replica since, it made a `backdated` challenge, which only an admission of loss settles.

The rogue of the marked test was then suspected. It was even exposed, because the challenge reached an outside witness that still had the position. A rogue avoids that by asking for the outside witness's release only after the fork.

But the third replica can have an honest leader's entry dropped too. It wins the follower's vote on a branch that has the entry, and counts it on one that does not. If the follower then comes back on a disk from before its vote,
it sees what it would see had its leader forked, and suspects that for good. `TestLeaderWhoseAcknowledgedWriteIsDroppedMayBeHonest` failed so, and the attempt was undone. It would also have done nothing for a follower whose seat has moved meanwhile.

**What is left to try.** A leader could refuse to drop its own entries until it holds the vote that deposed it, and keep that as its answer to such a challenge. That puts a new wait into every election, for a suspicion at one server. The write would still be lost.
The replica that drops it does list it (`docs/use/history.md`).

**Attacked since** with moves, drains, reboots, refills and waivers while the witness is away. Only a waiver that replaces it did harm: [L97](bug-l97-waiver-forgets-a-witness.md).
