# A claim of another incarnation hid a write, and could not be proven false

> **Current.** Fixed under rules 6. Under rules 5 the claim is not believed, but brings no proof.

An independent, model-run test found this (`stale-listing-goes-unproven`). A member's claims named an old ledger, left out all later writes, and were sealed with its own key under an incarnation that had never run. After 850 of them it was still trusted. No caller was misled. Before watermarks, any claim beyond its ledger's clock was a deviation by itself.

**Cause.** The proof that a claim hides a write needs a vouch of the same process, and this one had made none. Nothing that the liar had signed showed that it had no seat.

**Fix.** The entry that opens an epoch has a *roll*: a hash of the epoch's number and each seated process. Followers take no other, and the state keeps the newest. Under rules 6, a claim beyond its ledger's clock is a deviation unless that ledger's roll names its process and epoch.
So the proof rests on the claim alone. A process that is on the roll has vouched for each write of that epoch, and the older proof applies to it. The same rule convicts a claim on the ledger of an earlier epoch, whose proof could be too large before.
A member looks at the roll before it rests a claim on a watermark, so a leader that leaves the roll out frames nobody. Its readers get entries in place of watermarks.

A reader also believes a claim only from the process in the seat, which protects a union at rules 5. So a restarted member's claims do not count until the next epoch, which takes about a second.

**What was rejected.**

| Proof | Why |
|---|---|
| The claim, and another incarnation's vouch in that epoch | It can frame an honest server. A faulty council certifies two epochs with one number. The server vouches in one, loses its disk, and takes a seat in the other, whose two colluders feed it the same entries. Under rules 5 its true claim there is byte for byte the liar's, which is why those rules have no fix |
| The claim, and the epoch's certificate | The same. No proof may rest on the council's word |
| A claim under a process's first seal, or under seals that do not chain | It convicts only this script's rogue, which could number its seals better |
| A challenge | The old ledger's receipt answers it, so it ends in nothing |
| A new form of claim that names the seats | A rogue would name other seats. We first concluded from this that no proof could help. But the seats can go into the *ledger*, which the rogue cannot change alone |
| A step that brings the shard one of its own receipts, which names the seats | It needs no new encoding, but two more entries in each epoch, in thousands of shards at a failover |

A rogue can still name a ledger that nobody has, which is [A400](bug-a400-invented-long-ledger.md), or speak truly of an epoch that has ended, which no reader compares.

**Cost.** 96 bytes in each epoch's first entry and one item of state, both from rules 6 on, and about 35 trusted lines. A member reads that item once for each receipt on which it rests a watermark's claim.

**Tests.** `TestAWriteThatAnotherIncarnationHidesIsProven`, `TestUnderRules6OnlyAProcessOnTheRollMayClaimBeyondTheClock`, `TestAMemberRestsOnAWatermarkOnlyIfItsLedgerNamesIt`, `TestAFollowerTakesNoRollButItsEpochs` and `TestAClaimOfAProcessWithNoSeatCountsForNothing`.
The simulator holds every honest claim against its roll. The script's rogue is exposed a second after its first lie. `TestUnderRules5AWriteThatAnotherIncarnationHidesIsProven` is expected to fail.
