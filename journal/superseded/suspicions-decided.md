# Suspicions, decided

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: What a reading of fc58454 suspected but did not show, and attacks on fixes that had only been read.

## The suspicions

*Mended* means that an earlier fix covers it, and the test shows that.

| Suspicion | Verdict | Test |
|---|---|---|
| **Lost data** | | |
| An arbiter starts from nothing on an empty disk | **Real,** and since mended: [L27](bug-l27-a-forgotten-move.md) | `TestServerThatForgetsAMoveHidesNoConfirmedWrite` |
| A gateway whose memory goes back has a new write answered with an old one's result | Mended | `TestAWriteIsNotGivenTheResultOfAnotherWithItsNumber` |
| A waiver makes two histories, and a snapshot between them loses values, with no rogue | Not so | `TestTwoHistoriesThatAWaiverMadeLoseNoValue` |
| Records that are staged from another branch, or over a replica's own, overwrite its values | Mended | `TestSnapshotOfAnotherBranchKeepsEveryValue`, `TestFallbackHasEveryValueOfItsOwnBranch` |
| A replica that gives way erases before it has the other branch | Mended: [L9](bug-l9-giving-way.md) | `TestBugOneLostDiskAfterAForkEmptiesTheShard` |
| A signature from before a lost disk wipes that replica again, and a confirmed write with it | Mended: [L7](bug-l7-kept-signatures.md), [L7b](bug-l7b-kept-signatures-again.md), [L14](bug-l14-refilled-with-a-fork.md) | `TestBugOldSignaturesInTurnMakeBothHonestServersEraseTheShard`, `TestBugHealthyReplicaGivesUpAConfirmedWriteForARefilledOne` |
| A fork and an old honest disk lose a confirmed write | Mended. With a waiver besides, it is a [limit](../../docs/threat-model.md) | `TestDiskThatGoesBackToAForkedTailUndoesNoConfirmedWrite` |
| A PUT with `Content-Range` stores the part as the whole | Mended | `TestAPartOfAValueIsNotStoredAsTheWhole` |
| A leader's invitation makes a successor ready with no records | **Real:** [H43](bug-h43-successor-ready-with-nothing.md) | `TestSuccessorIsNotReadyOnOneHoldersWordThatThereAreNoRecords` |
| **Wrong answers** | | |
| A bookmark says "imported already" after a restore | Mended | `TestABookmarkSaysNothingAfterAWaiver` |
| It does so after a fork, as an import's writes were not confirmed | **Real:** [W18](bug-w18-bookmark-outlives-a-fork.md) | `TestImportDoesNotSucceedWithWritesThatAForkUndoes` |
| A wish for confirmation is ignored on a history | Mended | `TestAWishForConfirmationIsNeverIgnored` |
| A delete of an absent key is confirmed on a lost branch | Not so, where it could do harm | `TestConfirmedDeleteOfNothingCannotEraseALaterWrite` |
| An export is resumed from another base than was asked for | Mended | `TestAnExportIsNotResumedSinceAnother` |
| One server's count of its leaderships silences an alert | Mended | `TestAServerServesNoMoreShardsThanItHasSeats` |
| A script cannot tell one firm's reply from a receipt | Mended | `TestOneFirmsReplyIsNotOfTheKindReceipt` |
| Any proof, however old, lets a shard go back unnoticed | Mended | `TestAProofExcusesOnlyWhatAForkCanUndo` |
| **Accountability** | | |
| A lie in a gap is never challenged for while the gap is fed slowly | Mended | `TestSlowFeedHidesNoLieInItsGap` |
| Two quick restarts forget a suspicion | Mended | `TestAnOverdueChallengeOutlastsTwoQuickRestarts` |
| A relay pads an honest server's answer beyond what a file holds | Mended, by the bound on any segment | `TestEachBoundHoldsInMemoryAndInAFile`, `TestLargestProofVerifiesAfterAnyNumberOfMoves` |
| **Crashes** | | |
| A stalled sync, or a long walk back from a snapshot, overflows one batch | Mended. Strides are stored frame by frame, under the same bound | `TestServerWithAFullBatchReadsNoMoreUntilItIsSealed` |
| Copies of a slow proof are each replayed | Mended | `TestCopiesOfAProofAreJudgedOnceAndProofsOneAtATime` |
| Send challenges are bounded by member, and not by firm | Mended | `TestOneFirmsSendChallengesWaitInBoundedMemory` |
| An invitation has a successor stage a trie of any size | Mended | `TestRogueCannotHaveASuccessorStageInventedRecords`, `TestOneFirmsInvitationsKeepNothingStaged` |
| `charter fetch` spreads a switch of rules that was refused, and old programs stop | Mended. Any member that is started on the signed file still spreads it: a quorum's signatures are the authority | `TestFetchDoesNotSpreadASwitchOfRulesThatIsRefused`, `TestProgramThatLacksTheRulesStopsAndJudgesNothing` |
| Disks from before the rule of descent have no strides | They are refused, and left as they are | `TestALogUnderOtherRulesIsLeftAsItIs` |
| **Waits** | | |
| `Confirm` waits for marks that the client never accepted | Mended | `TestMarkHoldsUpNoConfirmation` |
| It waits for writes that a waiver has lost | Not so, in one scripted run | `TestTwoHistoriesThatAWaiverMadeLoseNoValue` |
| It waits for versions that nobody has | Mended in the one form that was found | `TestOldCopyWaitsForNoVersionsThatNobodyHas` |
| A seat that is lost during a refill keeps its server recovering | Mended | `TestBugSeatThatLeavesDuringARefillKeepsItsServerRecovering` |
| An unsigned feed makes a server wait for its device | Mended | `TestKeysThatMayNeverBeNeededMakeNobodyWaitForTheDevice` |
| A restore of thousands of shards does not fit in an amendment | Mended | `TestRestoreOfThousandsOfShardsFitsInAnAmendment` |

Four that could only cost time were read again, and not tested. Logs that differ within one term are still cut by one entry for each round trip. A new arbiter's wait still starts again if it restarts before `grace` is over.
The check of acknowledgements that could refuse an honest leader's snapshots has given way to the rule of descent. And the build without accountability skips the walk back from a snapshot.

## The attacks on fixes

| Fix | Attack | Outcome | Test |
|---|---|---|---|
| L10 | Clocks from year 1 to far ahead, with stops and crashes | Held | `TestNoClockAndNoCrashShortensTheTerm` |
| W8 | A made-up history, shown by the other program that reads one | **Broke:** [W19](bug-w19-planted-history.md) | `TestHistoryListsNoVersionsThatAnotherFirmHasPlanted` |
| W9 | Random batches that come again, and newer versions for a full record | Held | `TestNoOrderOfBatchesLeavesAGap` |
| A13's bookmark | A forged one, before an export with only open keys | **Broke:** [W17](bug-w17-bookmark-skips-an-export.md) | `TestAnotherFirmsBookmarkLetsNoExportBeSkipped` |
| A6 | The halves of a fork by seven ways | **Broke** at a client: [A20](bug-a20-fork-in-a-clients-hand.md) | `TestForkInHandIsProvenHoweverItsHalvesCome` |
| A9 | A client brings true signatures from all over the gap, a hundred a second | Held | `TestRogueClientCannotKeepAWitnessFromFillingItsGap` |
| A10 | A flood of signatures that one admission answers for | **Broke:** [A21](bug-a21-fork-buried-under-answered-strays.md) | `TestForkIsNotBuriedUnderAnsweredSignatures` |
| A12 | The switch between other amendments, or beside a drain of the silent server | Held | `TestNoAmendmentSmugglesASwitchOfRulesPastTheCheck` |
| C1 | The costliest replay with 65,536 proof nodes, and huge lists at every byte of a checkpoint | Held, at 161 MiB | `TestUnusedProofNodesAddLittleToTheCostliestProof`, `TestNoListInACheckpointTakesGigabytes` |
| C3, C4 | A leader pads its parcels with feeds and values while receipts wait | Held | `TestPaddedParcelsAreNotKeptInMemory` |
| C6 | Lists whose elements are not objects | **Broke:** [C12](../bugs/bug-c12-lists-in-a-charter.md) | `TestNoListMakesADraftTakeGigabytes` |
| C8 | An end by a signal | **Broke:** [C13](../bugs/bug-c13-no-restart-after-a-signal.md) | `TestSystemdRestartsAMemberThatASignalEnds` |
| H19 | Marks that are scattered | Held. So it did, in one run, with each mark in a stream of its own: 1.5 s of 20, where 2.5 are allowed | `TestNoOrderOfMarksTakesAClientsGoroutine` |
| H103 | A stale read, signed among those that a witness will look up | **Broke:** [W51](bug-w51-lookup-of-a-read-on-no-stream.md) | `TestOnlyWhatAWitnessHasFoundOnItsStreamIsLookedUp` |
| H105 | A segment with two reads, of which the third's log bears out only the first | Held | `TestOnlyTheVouchedPartOfASegmentIsConfirmed` |
| P10 | An honest server's feeds are taken for those of its earlier process, whose stream has the same number | Held | `TestFeedThatIsTakenForAnEarlierProcessFramesNobody` |
| P10 | A rogue sends false feeds under the two bytes of its own process and of an honest server's, and then lies | Held | `TestMistakenFeedHidesNoLie` |
| H22 | Many segments, writes among the reads, a loss of power, a second displacement, witnesses apart | Held | `TestTrueResultsOfADisplacedStreamOutlastMoreFaults` |
| H23 | A rogue asks for lookups without end, and has the honest client report marks from all over its old log | Held | `TestRogueCannotStarveTheLookingUpOfReceipts` |
