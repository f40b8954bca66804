# K12: fork of seals

> **Current.** A fork with skipped numbers has no fix. One whose two sides a witness has seen [is open](../no-fix-arguments.md).

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** A fork of only a server's seals may go unproven. That misleads nobody: each vouch, answer and claim under such a seal is judged by itself.

**Cause.** A receiver gets only the seals that have something for it. A second seal with some number convicts only where the first, or a neighbour, has been seen too. Seals are sampled, and a witness keeps only the last 128 of each peer.

**The attempt.** Servers passed the seal of every `Statements`, and clients that of every `Answers`, to two fixed witnesses, which kept them all. That proved a fork of a seal that was 1,000 seals old.
With `bench --shifting --rate 3000 --keys 5000 --duration 10s`, once each, audit traffic rose from 3.1% to 48%. Forty bytes in place of each whole seal would still make about 13%. It was taken out, since it also misses any rogue that takes care.

**Other mends.** The figures are calculated from [the intended load](../full-shape.md), where a server seals up to 2,000 frames a second for gateways alone, and sends about 1.2 MB of data.

| Option | Price |
|---|---|
| Each receiver sends each seal's number and hash to two witnesses | 160 KB a second for each server, or 13%, before the frames between servers. The whole budget is 10% |
| The signer shows each receiver the links between the seals that it got | 64 bytes for every seal and receiver, which is more |
| A witness keeps a minute of each peer's seals | 200 bytes each, so tens of MB, and it still misses a seal that went to another. It would pass the test, and mend nothing |
| Each seal has the root of a Merkle log of all before it, and a receiver has old seals shown to be in a newer root | A new format of seals, which every stored receipt has. A path for each seal that is checked, so it is sampling again |

**Why gathering seals cannot close it.** Two seals convict only if their numbers are equal or adjacent, or their links clash. A rogue can number one branch 4, 8, 12 and the other 2, 6, 10, with invented hashes for the seals between.
All of those together are what an honest server's receivers see when the other seals were lost on their way. Only a demand for the missing links would tell, and an honest server that has lost its disk cannot meet that either.
So the first and third options would catch only a rogue that chooses to be caught.

**Test.** `TestAForkOfSealsCanLookLikeSealsThatWereLost` has the two runs. The rogue `twin` is the fork that is proven.

## Looked at again under rules 5

Seals now have a stamp and a timer, and the format of evidence was free to change. Nothing was built, so these have reasons and no numbers.

| Design | Why not |
|---|---|
| Convict a process whose lower number has the later timer | It needs no old seal, and would catch a copy that is resumed. But a rogue chooses its timers, and can give both branches ones that fit. It would add a way to convict an honest machine that was resumed, and catch no rogue that takes care. |
| Keep old seals at intervals that double | It passes `TestAForkOfOlderSealsIsProven`, whose fork is at the first seal. A rogue forks at any other. |
| Keep a short fingerprint of every seal | That tells a witness of the fork, but a proof needs the old signature, which only the rogue would still have. |

To prove every fork that it has seen, a witness must keep every seal that it has seen, since it cannot know which number will come again. So the issue stays open, and no result depends on it.
