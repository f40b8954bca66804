# What became of the old attacks

> **Current.**

**The problem.** The second design's tests went with its core, and they held all that had ever worked against it.
Someone who wrote none of the third design went through them, mostly by the journal's one line for each, and played those that still have a meaning.

**How.** The simulator's storms never go beyond the promise, and seldom reach a sequence of five steps. Real processes cannot be stopped at an exact step, or resumed with their memory.
So the simulator has a stage on which a script says what happens. A snapshot of memory is the same server from a second run of the same seed. All the scripts take about 6 s on four cores.

**What it found,** none of which 1,800 random seeds had: [L560](bugs/bug-l560-evicted-survivor.md), [L561](bugs/bug-l561-own-entries-set-aside.md), [L562](bugs/bug-l562-advice-without-the-last-copy.md),
[L563](bugs/bug-l563-last-records-outside-the-home.md), [L564](bugs/bug-l564-scattered-ledger.md) and [A560](bugs/bug-a560-fork-forgotten-at-a-restart.md). The rule for closing held. Each loss was of writes that were still on some disk, and that nothing put together.

**Do the scripts bite?** Six defences were taken out in turn. Five scripts failed at once. In the sixth the revoked client never asked for the proof, so it was rewritten.

## The table

*Gone* means that the mechanism is; a test beside it judges the nearest outcome. *Traps* are rows of the second design's list of attacks.
A name in italics is a rogue's behaviour, which `TestRogues` or `TestLongRogues` plays. Tests marked † are scripts on the stage. Of the others, about a dozen were read for this, and the rest are matched by name.

| Old | Now | Judged by |
|---|---|---|
| Traps on joining, grants, twins, farewells and blank streams; L1, L94, L116, L117, L128, L139, W4, W44, A38 | Gone: only the named incarnation vouches | *twin*, *zombie*, `TestInventedIncarnations` |
| Traps on terms, elections, rounds, acknowledgements and snapshots; L4, L9, L11, L14, L15, L16, L22, L38, L85, W29, W35, W36, W39, W41, W51, W75, W76, W93, W117, W162 | Gone, with Raft and confirmation | `TestSeedsKeepEveryPromise`, *fork*, *no-quorum-round*, *unreplicated-ack*, *erase-shard*, *slander*, *stop-alone* |
| Traps on moves, marks, arbiters and rosters; L17, L24, L25, L27, L40, L41, L47, L50, L51, L70, L93 | Gone: the council takes one successor | `TestTwoDisksFromBeforeAMoveBringNoOldEpochBack`†, `TestOnlyTheFirstValidSuccessorIsTaken` |
| L71, L72, L126, L151, L160, L161, L170 | Gone, with stamps | `TestWhatAnOldDiskTakesToLoseAWrite`† |
| L5, L12, L18, L23, L26, L36, L42, L46, L49, L54, L69, L73, L96, L97, L115, L171, L180, L184 to L189, L200 to L202, A18 | Gone, with waivers | `TestALostDiskBesideARogueThatGoesBackLosesNothing`† |
| Traps on wipes in turn and first boots; W1, W3 | Hold | `TestThreeEmptyDisksAreNoNewUnion`†, `TestDisksThatAreLostInTurnNeedNoAmendment`† |
| Traps on kept signatures; L7 | Hold | `TestKeptSealsMakeNoSoundDiskOld`† |
| L2, L6, L13, L37, L52, L55, L182, L183 | Hold | `TestRecordsAndHistoryOutliveEveryServerThatHadThem`†, `TestVersionsThatTwoFillsLeftOutAreFetched`, *false-full*, *lying-supplier* |
| L132, L140 | Hold | `TestAnEvictionMustLeaveTwoClosersOrASurvivor` |
| L53, L76, L98, L127, L150 | **L560.** An eviction that takes the last old versions was not played | `TestAnEvictedServerWithTheLastCopyCanBeTheSurvivor`† |
| L3, L43, L131, L133, L181, L191, L196, L198 | **L561 to L564** | `TestScatteredCopiesSurviveTwoLostDisks`†, `TestAnAbsentMemberAndItsStandInHaveEveryWriteBetweenThem`†, `TestTwoStandInsHaveEveryWriteBetweenThem`†, `TestNoWriteIsGivenUpWhileAServerThatMayHaveItIsAway`† |
| L8, L61, L203, W47 | No loss. With no survivor, a rogue costs a second amendment | `TestAFalseAccountOfADiskTakesNoSeatFromASurvivor`†, `TestAFalseAccountOfADiskCostsARestoreOnlyASecondAmendment`† |
| L34, L35, L190 | Hold | `TestACopyOfALostBranchNeverServes`† |
| Traps on false expiry, kept writes, deletes of nothing and colliding nonces | Hold | *false-expired*, `TestKeptWritesApplyOnceThroughLostDisksAndNewEpochs`†, `TestAWriteFromBeforeARestoreCannotApplyAgain`†, `TestAnOldReceiptAnswersNoNewRead`, `TestACopyOfTheProcessMovesToANewSession` |
| W160, W161, W170 to W177, W190 | Gone: no revision repeats | `TestARevisionThatARestoreHasLostNeverComesAgain`† |
| W2, W7, W40, W73, W74 | Hold | `TestAShardThatGoesBackIsRefusedUntilItIsRecovered`, `TestALateReceiptThatTheBaseLacksIsNoSuccess`, `TestAShardSpeaksOnlyForItsOwnKeys` |
| W5, W11, W165 | Hold | `TestAWriteThatIsOpenAcrossARestoreIsNeverCalledRefused`†, `TestAWriteInDoubtIsNeverCalledRefused` |
| The trap on a revoked client; A11, A48, A52, A63 | Hold. A rogue leader can keep it writing for some seconds | `TestALeaderCannotKeepARevokedClientWriting`†, `TestARevokedClientLearnsNothing`† |
| Traps on feeds, skips, backfills and certified checkpoints; L57, A3, A4, A6, A9, A10, A14 to A17, A21, A26, A27, A43, A49, A53, A64, A90 | Gone: members replay each entry before it counts | *bad-checkpoint*, *invented-snapshot*, *fork-offset*, *lazy-witness* |
| L65 | No answer is undone. **A560**; beyond `retention` the fork can go unproven | `TestAForkIsProvenWhenAWitnessReturns`†, `TestAForkUndoesNoAnswerThoughAWitnessIsAwayBeyondTheRetention`† |
| Traps on lies to a far client and shelved receipts; A2, A5, A20, A39, A54, A58, A59 | No lie is accepted. One behind a flood of the liar's own stray vouches can go unproven, since a client paces those (read in the code, not played) | *fork-client*, *lie-then-wipe*, `TestAProofOfAnyEntryStaysSmall` |
| Traps on old receipts, false answers and relayed challenges; A8, A82 | Hold | `TestNoFloodCutLinkOrPauseFramesAServer`, `TestSilenceIsSuspectedUntilItIsAnsweredEvenByALoss`, *frame*, *challenge-flood* |
| Traps on floods, memory and deposing a leader; A7 | Hold, as far as these go | `TestLongAskingForMuchAndReadingNothing`, `TestLongHoardsInEveryShardAtOnce`, `TestFirmsGetEqualSharesWhateverTheSizeOfTheirBatches`, `TestOneFirmCannotFillAClientsEvents`, `TestSlowJobsOfOneFirmHoldUpNoOtherAndThoseOfAllHoldUpNoDefence` |
| A1 | Holds | `TestADiskServesOnlyTheKeyThatHasWrittenIt`† |
| L172, L173, A12, A19, A23, A51 | Gone: only the council puts an amendment in force | `TestASuccessionAndItsPredecessorCannotTouchEachOther` |
| Traps on exports and histories; W8 to W10, W17 to W19, W24, W32, W48, W49, W54 to W57, W105 to W108, W120, W121, W135 to W138, W145 to W153, W164, W180 to W182, A13, A50 | Gone: an import only creates, or owns its prefix | `TestAFullImportOnlyCreates`, `TestChangesAreTakenInOrderAndOnlyUnderAClosedPrefix`, `TestAChangedExportIsNotGenuine` |
| L10, L32, L210 to L212, L220, L221, W6, W103, W104, W163, W166 to W168, W200, W201, W230 | Outside the core, and not played again | `TestNoClockAndNoCrashShortensTheTerm`, `TestNoFlagMayBeEmpty`, `TestADamagedCopyIsRefused`, `TestHTTP` |
| P14 | Gone | `TestAShardServesAfterACrashWhileAnotherMemberIsDown`† |
| P29 | Gone | `TestAFollowerThatAnswersAllButVouchesForNothingIsReplaced`† |
| P16 | **A limit:** a rogue, a disk that goes back unseen, and the third member out of reach. Unseen means no further than to when it last reached the council, which may be long ago | `TestWhatAnOldDiskTakesToLoseAWrite`† |
| L48 | **A limit:** a resumed machine, a rogue, and the third member and the client cut off with them | `TestAMachineThatGoesBackWithItsMemoryHidesNoWrite`†, `TestWhatAResumedMachineTakesToGiveAStaleRead`† |
| L95 | **A limit:** two lost disks, and a rogue as the survivor | `TestWhatARogueSurvivorTakesToLoseAWrite`† |
| W33 | **A limit,** with no faulty member: a `recover` without three members that still run, and a client cut off with them | `TestWhatAMistakenRecoverTakesToGiveAStaleRead`† |
| L197 | **A limit,** with no faulty member: anyone can publish a signed and abandoned `recover`, for an hour, unless the epoch or the charter has moved on | `TestWhatAnAbandonedRecoverTakesToLoseAWrite`† |
| W185 | **A limit:** a count of puts repeats after three lost disks | `TestWhatAVersionTakesToRepeat`† |

## Whether W33 and L197 have a fix left

Both have since been mended: see [leases.md](leases.md). Before that they were judged again, apart from their author, by argument. Nothing here was built, and no simple fix is left.

| Limit | Idea | Why not |
|---|---|---|
| W33 | Members or clients stop when they have not heard the council for a while | That is a lease. It puts a timer into the safety argument, and stops every shard whenever the council is down. The four that are cut off see the same in both cases |
| W33 | A new era waits for an old member to sign that it has stopped | A base is named because all three may be gone |
| L197 | The council refuses a `recover` of an epoch that serves | Each councillor must reach the same outcome from a block alone, and a rogue proposer leaves the receipt out |
| L197 | The first server that it names refuses while it hears the old members | The same amendment evicts them, and a rogue among them could hold up a true recovery |
| L197 | Members end an epoch that has stalled for long, which voids the file | A rogue with the file publishes it before they are back, and an honest operator's `publish` already refuses a shard that serves |
