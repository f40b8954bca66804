# H2062: payments need a changed council's quorum

> **Current.** Partly fixed. Found by an independent, model-run test of amendments, upgrades and imports, at 13fd760d.

**How it showed.** A firm joined while one councillor of four was down. Until the new councillor started, payments got 504 and locked their accounts, and a gateway that restarted served nothing.

**Cause.** Old certificates were retired as soon as the amendment was in force, and only a block of the new council replaces them.

**Fix.** Under rules 4 a certificate stands while all its signers are councillors still, and are more than can be faulty. So a firm can join with no pause.
Any other change that would retire certificates is refused, before it is signed and when it is published, unless the councillors that stay and answer are a quorum of the new council.

**What is left.** `--accept-pause` overrides that, as it must for firms that replace several councillors at once. A councillor can also fail just after the check. Payments then wait as before.

| Also weighed | Why not |
|---|---|
| Let the block that changes the council certify every epoch again | Firms do not sign an amendment's certificate. With the retired keys, a thief could make another for the same amendment. A verifier with that copy would replay a vote differently, and convict an honest server |
| Count a certificate while more than a third of the councillors in force have signed it | A rogue, a leaked key and one councillor that has missed the amendment could make one. It also fails when two of four are replaced |
| Count the last council's certificates until the next amendment | Its stolen keys could forge votes, and so money, for that long |

**Tests.** `TestPaymentsGoOnWhileAFirmJoins`, `TestACertificateOutlastsTheGrowthOfItsCouncilWhileOneSignerMustBeHonest`, `TestAChangeOfCouncillorsThatWouldStopPaymentsIsRefused` and `TestNobodySignsWhatPublishWouldRefuse`.
`TestPaymentsGoOnWhileAChangedCouncilLacksItsQuorum` is marked, for what is left.
