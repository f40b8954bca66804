# H2062: payments need a changed council's quorum

> **Current.** Partly fixed. Found by an independent, model-run test of amendments, upgrades and imports, at 13fd760d.

**How it showed.** A firm joined while one councillor of four was down. Until the new councillor started, payments got 504 and locked their accounts, and a gateway that restarted served nothing.

**Cause.** Old certificates were retired as soon as the amendment was in force, and only a block of the new council replaces them.

**Fix.** Under rules 4 a certificate stands while all its signers are councillors still, and are more than can be faulty. So a firm can join with no pause.
Any other change that would retire certificates is refused, before it is signed and when it is published, unless the councillors that stay and answer are a quorum of the new council.

`--accept-pause` overrides that, as it must for firms that replace several councillors at once. A councillor can also fail just after the check.
So a client now holds a transaction across shards while one of their certificates is retired. It sends it once that is renewed, or refuses it before its time is up.
On real processes, with two councillors of four replaced and the new ones not started, 16 payments among 32 accounts gave:

| | Payments | Puts to those accounts afterwards | A range over them |
|---|---|---|---|
| Before | 15 unknown | 30 unknown | refused |
| Now | 15 refused | all made | answered |

**Cost.** Each attempt across shards looks at its certificates' signers. That was not measured.

**What is left.** Those payments are not made, and a gateway that starts meanwhile takes no epoch. One that left before its client heard of the amendment, which takes up to a second, is still in doubt and keeps its locks.
Until a quorum of the new council runs, only retired keys speak for an epoch, and each way of believing them failed:

| Also weighed | Why not |
|---|---|
| Let the block that changes the council certify every epoch again | Firms do not sign an amendment's certificate. With the retired keys, a thief could make another for the same amendment. A verifier with that copy would replay a vote differently, and convict an honest server |
| Count a certificate while more than a third of the councillors in force have signed it | A rogue, a leaked key and one councillor that has missed the amendment could make one. It also fails when two of four are replaced |
| Count the last council's certificates until the next amendment | Its stolen keys could forge votes, and so money, for that long |

To a gateway that starts, or a shard that has never met the other, a true epoch and one forged with the retired keys are signed alike. So only somebody else's word can tell them apart. Two ways were built, tried against the client and the reference, and taken out:

| Built | Result |
|---|---|
| The last of those three | The marked test passed, and `TestRetiredCouncillorsBeginNoEpoch` failed. Replacing stolen keys would no longer make them useless |
| The amendment lists the present epochs by hash, so that the firms' own signatures speak for them | The payment was made. With the list of an earlier epoch it was refused as before |

The second is sound, but only narrows the bug. The list is made before the first firm signs, and every restart of a member in the hours or days until the last one does ends an epoch in each of its shards.
It also takes a new kind of change in the charter's format, with 64 digits for each shard, kept for ever. And each firm would have to check the list online, or its drafter could slip a forged epoch in. We judged that too much for a pause that ends when the new councillors are started.

**Tests.** `TestPaymentsGoOnWhileAFirmJoins`, `TestAPaymentWaitsForAChangedCouncil`, `TestAPaymentThatAChangedCouncilHoldsUpIsRefusedAndLocksNothing`, `TestACertificateOutlastsTheGrowthOfItsCouncilWhileOneSignerMustBeHonest`, `TestAChangeOfCouncillorsThatWouldStopPaymentsIsRefused` and `TestNobodySignsWhatPublishWouldRefuse`.
`TestPaymentsGoOnWhileAChangedCouncilLacksItsQuorum` is marked, for what is left.
