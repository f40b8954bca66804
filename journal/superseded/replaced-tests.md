# Tests that the second design replaced

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

A fault test may be replaced only by one as strict. The replacements were checked by someone who did not write them,
against the first design at f721e62:

    git diff f721e62 -- '*_test.go' '*.txt' internal/lab

Of its 456 test functions, 103 lost their names and 88 changed. Most of the changes follow a new format or a new name.
A test with no package is in `internal/server`.

## The mechanism is gone, and the harm is tested elsewhere

| Old tests | What they expected | Why that changes | What holds it now |
|---|---|---|---|
| Pledges and testimonies, such as `TestFollowerThatAcknowledgedBearsOutALostReplyAlone` | A follower stands behind a reply whose log is lost | It signs the result before the client accepts it | `TestAcknowledgedWriteOutlivesItsLeadersDisk`, `TestDisksThatAreLostInTurnNeedNoWaiver` |
| `TestReadAfterTheLastRoundIsNotBorneOut` and its like | Nobody stands behind an invented reply | One signature is no receipt | `TestLieWithOneSignatureIsRefusedAndProven` |
| Age checks, such as `TestLieAtAReleasedPositionIsNotAccepted` | A lie that cannot be proven is refused | The same | `TestLieThatCannotBeProvenIsNotAccepted` |
| Founding, agreement and opinions, such as `TestRestartFromAnInventedCheckpointIsNotAccepted` | Invented state is never taken | Audits start only at certified checkpoints | `TestRestartFromAnInventedDiskIsNotAccepted`, `TestOnlyThePresentWitnessCertifiesACheckpoint` |
| Their honest cases, such as `TestEmptyWitnessCatchesUpWhateverTheThirdSays` | A witness with no records catches up | The same | `TestWitnessThatMissedReleasedHistoryCatchesUp`, `TestReplicaThatLostItsDiskIsRefilledByTheLeaderAlone` |
| Stamps, such as `TestForkOfStampedHistoryIsProven` | Skipping history hides no fork | Certificates replace stamps | `TestForkOfOldHistoryIsProvenAfterItsWitnessesWereWiped`, `TestBranchFromBeforeASkipIsCompared` |
| `TestInventedIncarnationsShedNoHistory` | Invented streams crowd nothing out | Streams are numbered | `TestInventedStreamsCrowdOutNoHistory` |
| `TestReplicaThatDiffersIsRebuilt` | Two misled followers agree again | A forged append is never acted on | `TestInventedMessageHasNoEffect`, `TestAfterAForkOnlyOneReplicaGivesUpItsLog` |
| `TestAmendmentClosesAChallenge`, chaos `TestLongTheFirmsCloseAChallenge` | The firms close a challenge for a lost log | An admission of loss settles it | chaos `TestLongAnAdmissionOfLossSettlesAChallenge` |
| Detention, in the chaos and black-box judges | Nobody is still detained | There is no detention | Everyone must be trusted; `TestLieFarAheadIsSuspectedThoughEveryChallengeIsAnswered` |
| replica `shun.txt` | A shunned peer has no effect | A message carries a bit for "verified" | `unverified.txt`, `condemned.txt` |
| replica `TestForesightSurvivesAnUnknownAmendment` | Looking ahead does not panic | The leader works out results | replica `TestUnknownAmendmentGivesNoResult` |

## Replaced by a test as strict, or stricter

| Old tests | What they expected | Why that changes | What holds it now |
|---|---|---|---|
| Black-box `lies.go` | Proven lies are left out of the history | No caller gets a lone rogue's lie | Nothing is left out |
| history `TestSeenToFailWithoutQuorumRound` | A rogue's stale read is noticed | The client refuses it | `TestALoneRogueGivesNoStaleRead`, `TestSeenToFailWhenEveryDiskIsOld` |
| history's checker | It tries every subset of unknown writes | There are far more of those | It tries fewer orders, which cannot make a bad history pass |
| roguetest `TestLongConfirmFailsForALie` | `Confirm` fails after a lie | The lie is refused | `TestLongALieIsRefused`, `TestLongConfirmFailsForAForkedReceipt` |
| roguetest, proven rogues | A proof within 60 s | Clients are protected too | The same, and a linearizable history |
| roguetest `TestLongProofOutlivesTheLog` | An audit of released history is "clean" | It replayed nothing | No verdict, and exit status 9 |
| hostiletest | Shards without the attacker serve | Verify, then act | All the victim's shards serve |
| replica's random runs | A shard may stop after two lost disks | Two losses wait | It must serve after a waiver; second losses come earlier |
| storage `TestDamageIsNeverBelieved`, `TestLockedOrDamagedDirectory` | The error says to move the directory aside | The advice has moved | The error names the instructions |
| Tests of a starved witness, such as `TestForkIsProvenAlthoughAStarvedWitnessThenLosesItsSeat` | A fork is proven although the leader has long shown one witness nothing | The other follower now takes over, which can end the attack early | The proof is demanded in every case. `keepTheLead` turns the takeover off, which helps the rogue. Three of the tests also run with it on |
| `TestFollowerCannotStarveWritesByRelaying` | A flood of the largest relayed writes leaves room for others | A leader takes in more small relays | The same limit, with four times the flood, and in two sizes |
| `TestEvictedServerCannotForceItsWayIntoRaft` | Its message has no effect | Renamed | `TestShunnedServerCannotForceAMessageIn` |

## The design promises less

| Old tests | What they expected | Why that changes | What holds it now |
|---|---|---|---|
| Chaos and black-box receipts | All are confirmed, even after a lost disk | The end of a lost log may be unverified | One may be given up only for an admitted loss of a disk that was taken. How many is not bounded |
| The rogue `lie-then-wipe` | It stays suspected | Nobody accepts its lie | Everyone holds its admission of loss |
| Black-box rogues that end harmless | Every receipt is confirmed with no amendment | `Confirm` waits for every holder | For two new rogues, `end-terms` and `zombie`, the firms evict first, and the limits are then the same. No receipt from `end-terms` may be given up. Any from `zombie` may, whichever of its processes signed it |
| Black-box `floor+rollback` | The floor keeps a shard from serving | An old disk waits for both peers | The shard must not serve; the floor is left to `floor+wipe` and replica `rolled-back.txt` |
| hostiletest, Raft messages | Absurd messages reach Raft | They are never verified | They get no answer; replica `TestLongHostileInputs` steps them |

## A move takes a third signature

| Old test | What it expected | What holds it now |
|---|---|---|
| `TestOnlyOneOfTwoRivalRostersConfirmsItsWrites` | Both sides move a seat, and one confirms | `TestOnlyOneOfTwoRivalMovesTakesEffect`: the other side moves no seat either, and all agree afterwards |
| `TestWitnessThatHasLeftARivalRosterConfirmsNothing` | A witness of the losing roster confirms nothing | There is no losing roster. The same test, and `TestLeaverApprovesAMoveWhileTheArbiterIsAway` |
| `TestRivalMovesCannotMakeBothHonestReplicasGiveUpTheirLogs` | Both leave, and keep their logs for a waiver | Under that name: at most one leaves |
| `TestHonestSignerOfARivalMoveIsNotSuspected` | One rogue makes the rivals | Under that name, with the arbiter's key as well |

A reader who had not written these found the third too weak, as it no longer read the value back after a loss of power. It now does.

## The oracle's time for a move

Claims 1 to 4 are judged as before. The demand that seats move within a minute goes beyond them, and had one allowance: ten minutes for every rogue, even one with nothing to do with the shard.

| Case | What the oracle now demands |
|---|---|
| No rogue is invited before an honest successor, and no rogue leaver has another seat's move to stall | The move within a minute |
| One is, or has | Ten minutes for each, and again for the next move |
| Neither the leaver nor an arbiter is honest, and none is proven guilty | The shard serves. The firms sign a waiver, and the seat must then be filled |
| A rogue is proven guilty late in the run | The proof reaches everyone within a minute of that |

## After waivers came to end earlier writes

A write that was numbered before a waiver is now refused ([at-most-once.md](../at-most-once.md)), and versions outlive the logs. Two tests had assumed otherwise.

| Test | What it did | What it does now |
|---|---|---|
| `TestLongFaults` | After a waiver, it demanded that a write with number 0 apply | The same demand, of a write that is numbered as a client numbers it |
| `TestLongLogsStayFlat` | It demanded flat disks while versions were kept for 30 days | The same limits, with versions kept no longer than logs |

## After a replica stopped taking back what it has acknowledged

Four tests of [snapshots after a fork](snapshots-after-forks.md) demanded that a write be confirmed, and then survive. Their attack now fails earlier, so the write is never confirmed. They accept that, and then demand
that the shard serve and confirm again. The rest of each attack then does not run. With half of that mend taken out, two of the four lose the write again, and two still pass.

## Weakened, and put back

| Check | What had happened | Now |
|---|---|---|
| `TestAccessRules` | The client came to refuse first, so the test passed without the servers' check | `TestServersApplyAccessRulesToAClientThatDoesNot` |
| Two tests of stand-ins | Deleted with the mechanism. A lie went unproven while one witness was evicted and the other silent | Both are back, and the client tips off a stand-in |
| `TestADisplacedServerThatStillRunsIsReported` | Deleted. An idle one was not reported | It is back, and the process is told |
| `TestSilentServerIsPursuedAfterItsWitnessRestarts`, `TestForkIsProvenThoughItsWitnessRestartsBeforeComparingIt` | Deleted. A signature that waited to be compared was forgotten at a restart | Both are back, written anew, and it is [kept](strays.md) |
| The simulator's runs | Smaller unions, shorter storms, fewer faults, less load, no audits on demand | Seeds from 1,000,000 have the old sizes. The tests run 80 of them, where they ran 480 |
| Its time limit | A minute to settle, and another to read back | One minute for both |
| Its demands | Four were dropped: replicas catch up, amendments are enacted, receipts from after the recovery are confirmed, no error is logged without a cause | All are back. The first showed that a rogue leader could keep a replica behind for good; the other follower now takes over |

## Weakened, and still open

| Check | What it expected | What happens |
|---|---|---|
| Black-box `zombie` | Leaderships return within 60 s while the rogue keeps its seats | They are judged only after its eviction. In the one run without an eviction, an honest server led one of its two shards after 60 s. The cause is not known |
| The simulator's observer | Each lie that is seen is proven, each receipt is compared, and only released history is dropped | Runs are judged by their outcome. These are left to roguetest and `TestOneFirmCanNeitherKeepALogNorHaveItDropped`, and their planted bugs are gone |
| The simulator's list of undone writes | Each is listed | Not if any honest holder was evicted, though only the one that had them matters |
| The simulator's time for a move | The arbiter's approval comes, or the firms step in | A former arbiter that is silent also lets them step in, however long ago it was replaced |
| Two tests of catching up | One segment after a power cut, and two while awaiting a snapshot | Three are fetched in each. The first test is now gentler, and the second bounds only repeats |

## Kept receipts

`TestReceiptsAreFoundAcrossDaysUntilTheyExpire` let one receipt with a late time expire the others, which was [L10](../bugs/bug-l10-receipts-and-the-clock.md). It now lets the same days pass in service, and demands the same lists.

## A shard that has gone back

The simulator has one more case in which the firms sign a waiver: an honest client refuses a shard because it has [gone back](bug-w2-a-shard-that-went-back.md), and two of its seats had failed. Any other such refusal that lasts fails the run.

## Restores

| Test | What changed | Why |
|---|---|---|
| `TestRestoringSaysWhatMayBeLostAndFindsTheCopies` | With three copies from before a move, it expects the successor in the third seat, where it expected the leaver | To unseat the successor was [L3](bug-l3-restore-after-moves.md). The time that it demands is the same |
| `TestBugRestoreErasesSoundDisks` | Former holders start from the copies that they named, and in some cases sound disks are described. It demands that the last write is read, and not only that some disk has it | The guide has changed. A former holder that keeps its disk now refuses to start, as `TestBugRestoreCountsOnCopiesThatSoundDisksReplace` demands |

## The bounds on a segment

With [A2](bug-a2-proof-that-no-file-holds.md) and [C1](bug-c1-evidence-takes-gigabytes.md), a run of several segments is no proof, and a deviation is judged by the tracker and not by the decoder.

| Test | It was | It is |
|---|---|---|
| `TestNoCutConvicts` | Every cut from a checkpoint on is "just what the rules require" | The same, but that a cut with an input after its closing checkpoint is invalid for that reason |
| `TestUnknownRulesConvictNobody` | Its upgrade was shown from two checkpoints before | From the last |
| The frames that must not decode | An honest segment as a proof | A fork whose sides agree. `TestOneFirmsFalseProofsNeitherConvictNorHoldUpATrueOne` has the segments, and the simulator replays each that is sent against an honest server |
| `TestBugPaddedProofStaysInEveryMembersMemory` | No member holds a proof of over 8 MiB | The largest that the bounds allow spreads, and no member keeps any of it in memory. One beyond them is refused in `TestBugPaddedProofIsRefusedByTheVerifier` |
| `TestBugStoredProofTakesItsMemoryAgainAtEveryStart` | It waited in vain for a proof that is beyond the bounds, and then passed | It also sends the costliest within them, and demands that this spreads and outlasts a restart |
| `TestBugOneFrameOfEvidenceTakesGigabytesOfAServer` | The same attack as `…OfMemory`, from a client | That test sends from a client too, with half the memory |

## With the rule of descent

| Test | What changed | Why |
|---|---|---|
| `TestCommitAfterASnapshotConfirmsNoEarlierReply` | It demands that the replica give way in a new stream, where it demanded an install in the same one | An honest replica no longer installs another branch. `TestRoguesOwnSnapshotConfirmsNoEarlierReply` has a rogue do so |
| `TestSnapshotCannotMakeAReplicaForgetTheMoveThatItCertified` | The rogue installs its snapshot unchecked | Its own anchors would otherwise stop the attack |
| `TestBugSuccessorKeepsToTheRootOfADiscardedBranch` | The successor is kept from giving up its fetch, and must meet a part that does not match | It had come to give up a fetch after `absence`, which is short in this test. The test then passed without its fix |
| `TestOverlappingRefillsLeaveNoGapInTheSteps` | The first replica is empty as a successor is, and has lost nothing | A second loss now waits for the first refill, which `TestSecondLossWaitsForTheFirstRefill` demands |

## One firm's share

| Test | It was | It is |
|---|---|---|
| The tests of package `hunger` | Dropped, and with them any bound on what a flood does to a batch | `TestFloodOfAnotherServersFramesAddsFewToABatch` and `TestServerWithAFullBatchReadsNoMoreUntilItIsSealed`. A flood may still raise the load, and with it the interval to its 12 ms |
| `TestOneFirmCannotHaveAClientAuditEveryServerAtOnce` | On one firm's word a client asks 1 to 32 servers | On one firm's word it asks none, and on three firms' 1 to 32 |
| `TestChallengesThatHonestMembersRelayKeepNoServerSuspected`, `TestLateAnswersThatAMemberKeepsTakeBoundedMemory` | Clients took up the challenges on one firm's word | The same demands, with two firms' words on each, without which the attack would not begin |
| `TestLeaderCannotKeepARevokedClientWritingByAFalseFeed` | The writes came through the rogue's `Handle` | That now turns them away, so they are handed to it past the door |
| `TestBugServerThatLostItsSeatsCannotStartAgain` | Real writes, and 15 GB of memory | `TestLongLosingManySeatsAtOnceOverflowsNoBatch` puts as many versions straight into the store |
| `TestBugOneRogueKeepsAllOfAClientsReceiptsOnItsDisk` | In package `gateway`, with sleeps | In `session`, in virtual time. `TestLongBugTwoMarksASecondKeepAllOfAClientsReceipts` has the real files |
| `TestBugSlowAnswerMakesAnHonestServerSuspected` | On real processes, with a checkpoint encoded by hand, and an answer of 16 segments | No such answer is replayed any more. In virtual time, the rogue's true answers never finish replaying, and the server must still replay another firm's and give its own |
| `TestBugReportsOfOneServerStopAShardOfThreeOthers` | It was skipped if a first flood showed the machine to be slow | A long test with the same flood and limit, which is never skipped |
| `TestBugLosingManySeatsAtOnceOverflowsABatch` | Full logs, and it demanded only that the server go on | A sixteenth of the versions. It demands a bound on every batch, and that all were set aside |
| `TestBugTwoMarksASecondKeepAllOfAClientsReceipts`, `TestBugOneFirmsSegmentsKeepAnHonestServerFromAnswering` | Short tests by name, of a minute or more | Long tests, otherwise the same |
| `TestBugRelayedAuditsMakeAnHonestServerSuspected` | It watched one minute, for 400 clients the fifth | It watches every second from the first, and the lead too. The rogue adds its own word, and floods the witnesses as well |
| `TestBugReportsSilenceAServer`, `TestBugDescendingMarksTakeAClientsGoroutine` | They also ran under the race detector | The same limits on processor time, without it |
| `TestStayerCannotPlantRecordsOnASuccessor` | Only the rogue's invitations named false roots | Those are no longer fetched, so the other's do too, until as many false parts have come. The demands are the same |
| `TestSilentServerIsPursuedAfterItsWitnessRestarts` | At f721e62, it demanded an admission of loss | The same, and first a suspicion for that very signature |
| `TestForkIsProvenThoughItsWitnessRestartsBeforeComparingIt` | At f721e62, the witness lost power after three ticks | After two seconds, which is weaker. `TestBugLieIsForgottenIfItsWitnessCrashesAtOnce` has the three ticks, and is expected to fail |

## Changed when founding became explicit

Three tests needed three empty disks to start a shard again by themselves, which was [a bug](bug-w1-three-empty-disks.md). Their demands are as they were.

| Test | Its set-up now |
|---|---|
| chaos `TestSeenToFailWhenWritesAreLost` | The wiped disks are initialised again, and the firms sign a waiver |
| `TestBackupFromBeforeAShardStartedAgainDisplacesNoGoodDisk`, chaos `TestLongAnAdmissionOfLossSettlesAChallenge` | The wiped disks are initialised again |

## An export's meddler

`TestRecordsMoveToAUnionWithOtherShards` failed now and then on a crowded machine, with "the page is empty". It took the values out of the gateway's first two answers, and so made an empty page of one that
was an error, which the export would have tried again. It now spoils the first four that are pages.

## After a loss came to skip stream numbers

See [L7b](bug-l7b-kept-signatures-again.md). The demands are the same.

| Test | What changed | Why |
|---|---|---|
| The two of L7, and `TestServerThatIsShownAHigherNumberOpensAboveIt` | The kept signature is numbered as after 1,032 restarts | After fewer it no longer counts, and the attack would not begin |
| `TestTwoProcessesWithOneKeyBackOff` | It counts openings, where it took the last stream's number for their count | Each blank opening now skips numbers |

## After the rules became 6 and 7

The black-box check "R2 unknown rules convict nobody" forged its false log under rules 4, which no program knows any more, so the verifier gave no verdict. It now forges it under 6. The demand is the same.
The simulator's check that no last copy is erased took an entry for its write. In seed 4616 both branches of a fork had the same signed write at the same index, and in seed 1000348 the erased entry repeated a write that had applied earlier.
It now also counts a copy that has the very same signed write, at that index or before.

Its check that undone writes are listed now also reads the disks that were lost. In seed 7658 the one honest replica that had listed a write lost its disk long after the fork, which is a stated limit.

## After clients came to refuse a shard that has gone back

`TestSeenToFailWhenEveryDiskIsOld` rolls every disk back, and demands that the check of the history fails. Since [W2](bug-w2-a-shard-that-went-back.md) its clients refuse those shards, so it waited in vain for service.
It now first demands that they notice every shard. It then replaces them with new clients, which cannot know, and makes the same demand of the whole history.

## Two scenarios of the outside check

A storm of amendments switched to rules 5, which no program knows any more. It now switches to the newest. And the one that wipes all three replicas of a shard now initialises them again before the waiver, as [W1](bug-w1-three-empty-disks.md) requires.
Without that the shard waits, and gives no wrong answer.

Someone else has checked both. The first is as strict. **The second was weaker:** it signed the waiver before its partition had healed, and a waiver excuses what is lost. The old one demanded right answers for 20 s
with every server in reach. So at a9f5741 it was also played with those 20 s put back, before the replicas are initialised. All its 18 verdicts passed.

## After a waiver came to need two holders' word

A case of `TestAShardIsNamedAsLeaderlessByHalfOfItsHoldersThatAnswer` demanded a waiver when one holder said that entries were lost, and nothing bore it out. That was [A18](bug-a18-waiver-on-one-holders-word.md).
The other holder in it now says that it is damaged, as one does after two lost disks. The demands are the same.

## A crash of a client

`TestConfirmTellsOfAWriteFromJustBeforeACrash` took a copy of the client's directory from before the write was even sent, and called that a crash. That is a disk that went back: a client that [syncs before it answers](bug-l16-confirm-forgets.md#after-a-crash) never leaves it.
The test now copies the directory inside the callback that hands out the result, which is the earliest crash that a caller could have outlived. It fails without the fix.

`TestSlowVersionsDoNotHideThatAShardWentBack` and `TestALookbackEndsThoughItCannotReachTheChange` now have the holders say that they have forgotten the client's point. They would otherwise pass without reaching the search that they test.
`TestOthersWritesDoNotHideThatAShardWentBack` runs each case both ways.

## After a blank opening came to keep the old log

Since [L7b](bug-l7b-kept-signatures-again.md) a server that has opened blank still has a copy, so "it has a copy" no longer shows that it has not opened blank. Three tests that meant that now look at the log itself:
`TestLeadersLogDoesNotVouchForAPeerThatHasGivenUpItsCopy`, `TestOldDiskIsNotGivenUpOnTheWordOfOnePeerAndAnEmptyOne` and `TestKeptSignatureErasesNoCopyBesideAnEmptySuccessor`.

The simulator judges such a log when it is dropped, and no longer at the opening. Two of its planted bugs also take out the keeping, or they would erase nothing.

## The pace of waiting reads

Since a6223a6 `TestWaitingReadsHoldOnlySoManyValues` sends each of its 520 reads only when the leader has answered another call, and its gateway and connection wait for four minutes.
Someone who did not write that has checked it, at f9012a0. **It is as strict.** The number of reads, their size and the answer that it demands are the same. It passed in 9 s. With [C7](../bugs/bug-c7-one-connection-fills-memory.md)'s bound on
reads taken out, it failed on that demand after 242 s, when the first read's time was up. Two other tests share the longer deadline of the connection, which is no part of what they demand.

## An import and a fork

`TestABookmarkSaysNothingAfterAProof` stood in for a fork by a delete and a false list of evidence, and demanded that a second import notice. An import now [waits for confirmation](bug-w18-bookmark-outlives-a-fork.md), so no fork undoes what a bookmark covers.
`TestImportDoesNotSucceedWithWritesThatAForkUndoes` takes its place. It has a real fork, and demands that the first import fail, and that the second write the record.
## The black-box check's allowances

[T5](bug-t5-the-black-box-checks-allowances.md) lists what it now demands. No time limit, load or seed changed. `zombie` and `end-terms` are no longer evicted, and the new runs `zombie+evicted` and `end-terms+evicted`,
which have six servers for four, hold the demands on an eviction. `TestOnlyKnownCausesAllowGivingUpAReceipt` lost its case of a displaced process, which is no longer allowed.
`floor+wipe` is played twice: first with no audit to help it, and then as it was.

## After revoked clients lost their right to a log in a proof

The simulator demanded that every proof reach a revoked client too, which is the leak of [A11](bug-a11-revoked-keys-still-served.md). It now demands that of a fork, and of every proof for every other member, as before.
In its place it demands that no honest member send a deviation to a client that it knows to be revoked.

`TestBugLieOffTheFollowedLogLeavesNoTrace` had two lies, and was expected to fail on both. The second is now `TestLieInARunFromAnInventedCheckpointGoesOnTheRecord`, which demands the admission.
Its rogue shows only the segment that it has, where the old one could not answer a challenge for the one before.

In `TestSnapshotCannotMakeAReplicaForgetTheMoveThatItCertified` the rogue passed on seat 2's log, which since [A15](bug-a15-signatures-in-another-log.md) proves its fork and ends the attack half way. It now passes on no other server's log. The demands are the same.

Someone who wrote none of these three changes has checked them.

- **The simulator is as strict**, but for the one demand that A11 reverses. A revoked client is still owed a proof whenever a running server holds a fork. With the check in `maySee` taken out, seeds 1000047 and 1000077 fail in `checkSent`, and they pass with it.
  `checkSent` does not look at evicted servers, which only `TestEvictedServerIsSentNoLogInAProof` does.
- **The split is stricter.** The first lie keeps its demand and its minute. The second was expected to fail, and must now end in an admission, where suspicion would have done. It fails with the trace taken out.
  Its rogue is one that gives up at once, and one that shows hundreds of segments first is [A27](bug-a27-long-invented-run.md). The two now share the rogue's code, which is unchanged.
- **The test of the snapshot is as strict.** With every snapshot taken to continue the log, it still plays its whole attack, and fails because both honest replicas have given up their logs.

## After a waiver came to excuse no giving way

`TestBranchThatALostDiskHelpedToCommitWinsNoElectionUnderAWaiver` was marked as expected to fail, and demanded the confirmed value straight after the first waiver. Since [L18](bug-l18-waiver-elects-a-fork.md) the rogue is still
elected, but commits nothing. So it now demands that no read is answered, and the confirmed value after a waiver that replaces the rogue. It is as strict about the data, and no longer demands service while that rogue is seated.

## Checked by someone else: the client, the import and the status

Each test was compared with its old form, and run with its fix taken out. Two had become weaker, and are mended.

| Test | Verdict | With what taken out it fails |
|---|---|---|
| `TestConfirmTellsOfAWriteFromJustBeforeACrash` | The new moment of the crash is right. But **it was weaker**: a `Confirm` that hung passed, as its time ran out. It now demands that the write is undone, and `ErrUnconfirmed` | The wait for the sync |
| `TestSlowVersionsDoNotHideThatAShardWentBack` | As strict. It takes the same path as before | The rule that silence decides nothing |
| `TestALookbackEndsThoughItCannotReachTheChange` | As strict, with the same limit | The end of a search that is out of reach |
| `TestOthersWritesDoNotHideThatAShardWentBack` | Stricter. It has the five old cases, and five more | The point and the search, in all ten cases |
| `TestOthersWritesDoNotHideALossFromAClientThatMayNotRead` | Stricter. It has four cases, and also demands the reason. Its client now restarts; one that does not is in `TestOneHoldersWordOnAPointDecidesNothing` | The point, in all four |
| `TestImportDoesNotSucceedWithWritesThatAForkUndoes`, for `TestABookmarkSaysNothingAfterAProof` | **It was weaker.** Its fork undid the bookmark too, so it passed even if the import ignored a receipt that was given up. The bookmark now outlives the fork, as in the old test, and a third run must find the import done | The comparison of the two answers of `/v1/settled` |
| `TestAnotherFirmsBookmarkLeavesNoRecordOut` | As strict. Some lines have moved to a helper | The check of the bookmark's writer |
| `TestAShardIsNamedAsLeaderlessByHalfOfItsHoldersThatAnswer` | As strict. Its old case demanded A18 itself, and `TestNoWaiverIsNamedOnOneHoldersWord` now demands the opposite | The belief in a holder that says that it is damaged |
| A change to the simulator, by which the firms signed a waiver for a waiting shard that kept its log | **It demanded less,** as it excused [H32](bug-h32-log-of-a-stopped-shard.md), which seed 1003312 had met at f9012a0. It was taken out again | |

## After a lost disk came to need the arbiter's word

For [L27](bug-l27-a-forgotten-move.md). The demands of the first three are the same.

- `TestTwoHistoriesThatAWaiverMadeLoseNoValue` had the arbiter off throughout. It now comes back with the last disk, since no receipt is settled without it.
- The rogue of `TestSnapshotCannotMakeAReplicaForgetTheMoveThatItCertified` starts on an empty disk, and would have waited for the arbiter as an honest server does. It now does not.
- The disk of `TestCopyIsWholeOrAbsent` has the row that every copy now gets.
- `TestServerThatForgetsAMoveHidesNoConfirmedWrite` had three cases, and was expected to fail. The one that still does is `TestDiskThatGoesBackUnseenHidesNoConfirmedWrite`. The others now also demand that the far side serves.

## The tests of old logs, checked

Someone who wrote none of these has read each change, and run each test with its rule taken out.

| Test | Verdict | Without the rule |
|---|---|---|
| `TestLeadersLogDoesNotVouchForAPeerThatHasGivenUpItsCopy` | As strict. Left as it was, it could no longer have failed | Both cases fail, without the asking and also without the peer's own word |
| `TestOldDiskIsNotGivenUpOnTheWordOfOnePeerAndAnEmptyOne` | As strict, likewise | It fails without the asking |
| `TestKeptSignatureErasesNoCopyBesideAnEmptySuccessor` | Stricter: it has one more demand | It fails if no stream numbers are skipped |
| `TestKeptSignatureFromALongCrashLoopErasesNoCopy` | Stricter: it now reads the data back | It fails if no old log is kept |
| `TestBranchThatALostDiskHelpedToCommitWinsNoElectionUnderAWaiver` | As strict on data, and weaker on service. That is right. After a waiver every replica needs the rogue's grant, so the rogue can stop the shard by silence, and no store could promise what was demanded. The test was marked, and had never passed | It reads the old value if a waiver excuses all |
| The simulator's judging of an old log | Right to judge it when it is dropped, and no other server's old log counts as a copy. It has two blind spots: a crash between the drop and the next step, and the partial refill that goes when a replica returns to its old log. Only the reads at the end would show a loss there | Not run |
| The plants `old-disk-does-not-ask` and `two-old-disks-rely-on-each-other` | Weaker, of necessity: each now takes out two defences, so the simulator no longer guards the asking by itself. The first two tests above do that for the first plant | Not run |

## After a restore came to excuse no giving way

`TestOldCopyWaitsForNoVersionsThatNobodyHas` demanded that an old copy give way to a leader which cannot show that it has that copy's writes. A rogue can look just the same, which was [L34](bug-l34-restore-elects-a-fork.md).
It now demands that no read is answered, that two statuses say `differ`, and then all that it did before, once the old copy has been emptied. So it is weaker on service.

## Checked by someone else: the black-box check and the planted bugs

Each was compared with its form at fc58454, at 70af64c.

| What | Verdict |
|---|---|
| Which receipts may be given up | Stricter. Whatever it now allows was allowed before. It takes the gateway's word for how many are of writes |
| `TestOnlyKnownCausesAllowGivingUpAReceipt` | Stricter. It fails with any one of seven conditions taken out of the judge |
| Released reads, where `retention` is 3 s | Stricter than at fc58454, which did not judge those runs' receipts at all. But **it is weaker than at cd64d64, and was eased after a failure whose cause has not been shown.** It allows any number, of honest servers too. [H37](bug-h37-dropped-before-it-was-confirmed.md) showed by the same line of the log, so these three runs would miss its like. Nor do they count what is given up after `grace`, writes included |
| `storm`, `zombie`, `end-terms`, the withholders, and the rogues' receipts and stale reads | Stricter |
| `floor+wipe` | As strict. Its second half has every old demand, though on a union that has been through the first |
| `zombie+evicted`, `end-terms+evicted` | **Weaker in one limit.** Receipts had 40 s from the eviction. Those now begin when the seats are refilled, which may take a minute. With the old order both runs pass, in 4 s, **and that order is back.** The seats also go to servers that were there already, where the old runs added one |
| Plants that follow their source | As strict. Each takes out the same rule |
| `old-disk-does-not-ask`, `two-old-disks-rely-on-each-other` | Both are new. They also take out the keeping of the old log, so that alone might be what is noticed. For the first it is not: seeds 2000068 and 2000078 notice it, and pass if only the keeping is out. The second was not tried so |
| `nothing-is-certified` | **Weaker.** A replica that does not catch up now counts, where a shard had to stop serving. It met the old demand at f9012a0, at seed 3,025, **and that demand is back** |
| `harm` | **Wider.** Three new oracles count too, and two of them look at disks, not at what clients are told. So a plant that is noticed no longer shows that one of the three old oracles would notice it |
| `rarePlants` | Only `-short` skips them, and CI sought no plant before. But five were no longer noticed, until there were [aimed runs](aimed-runs.md) |

## Checked by someone else: forgotten moves, points and the two mended tests

Each was compared with its old form, and all but two were run with their fix taken out.

| Test | Verdict | With what taken out it fails |
|---|---|---|
| `TestTwoHistoriesThatAWaiverMadeLoseNoValue` | As strict about the data. It no longer demands that receipts are settled while the arbiter is down, which is L27's stated cost. It also passes if the arbiter gives no value, version or verdict | It has no fix of its own |
| `TestSnapshotCannotMakeAReplicaForgetTheMoveThatItCertified` | As strict. The new line only frees the rogue, and the rival is still certified | The check that a snapshot continues the log |
| `TestCopyIsWholeOrAbsent` | As strict. The copy must still equal the disk, row for row. It does not show that a copy gets the new row | Not tried |
| `TestServerThatForgetsAMoveHidesNoConfirmedWrite` | Stricter. A refused read passed, and now fails. But it stops before anyone hears of the move, and so missed [L40](bug-l40-doubt-ends-too-soon.md) | The wait for an answer, in all seven cases |
| `TestAFollowerCannotHaveAClientRefuseASoundShard` | Stricter. It has the old case, and three more | The rule on who brings a point, in all four |
| `TestConfirmTellsOfAWriteFromJustBeforeACrash` | Stricter. It demands the harm, and the very error | The wait for the sync |
| `TestImportDoesNotSucceedWithWritesThatAForkUndoes` | Stricter. It demands the very error, and that a third run find the import done | The comparison of the two answers of `/v1/settled` |

## Checked by someone else: the old copy at a restore

| What | Verdict |
|---|---|
| `TestOldCopyWaitsForNoVersionsThatNobodyHas`: the old demand | It cannot be met safely from what is stored today. With the restore's excuse put back, all three cases of `TestRestoreLetsNoForkUndoAWriteThatACopyHas` read the old value. But it could be with more strides kept, and the guide promises that a shard goes on from its most complete disk. **So it is back, marked,** as `TestOldCopyGivesWayAlthoughNobodyHasTheVersionsBetween` ([H67](bug-h67-restore-from-disks-far-apart.md)). The two share their setup, which is unchanged |
| Its reading back | As before: both cases end with a confirmed read. But that value is older than either copy, so the read would not show which copy won. It fails if the excuse is put back |
| Its remedy | **Not the one that `status` names.** The test empties the older copy. `status` says to keep every disk and to replace the leader, and in this very case that loses a confirmed write ([L43](bug-l43-remedy-replaces-the-newest-disk.md)) |
| `restoreSeats` | Weakens nothing. With four servers it does just what it did. A fifth now gets an empty disk, where it got none and the test crashed |

## The remedy for logs that differ

`TestRemedyForLogsThatDifferKeepsTheSoundDisksWrites` takes the steps that `status` names, and [L43](bug-l43-remedy-replaces-the-newest-disk.md) changed those. Someone else found it as strict:
it reads the same write back, now demands that `differ` is shown, and fails if the leader is replaced, or nobody.

## Thirty unions in one process

`TestHTTP` failed once under the race detector, at 1b72664. It ran beside some thirty other unions in one process, took 24 s where it takes 3 alone, and its servers suspected each other, as their patience is one second.
It now runs alone, since it demands at one instant that nobody is suspected, and a server that is starved for a second rightly is. No demand, limit or workload of it has changed.
The failure was then reproduced, and showed [H99](bug-h99-blamed-for-its-own-disk.md), [H100](bug-h100-two-answers-a-batch.md) and [C28](bug-c28-answer-written-while-encoded.md). For a while CI ran at most eight of a package's tests at once under the detector. That is undone.

Under the detector the 20 tests of `internal/transfer` then failed three runs of three: a call of their set-up ran out of time. In one process they kept only five of 32 cores busy.
With a process each, and still all at once, they passed in a third to two thirds of the time. So CI now runs them that way. No test has changed.

**Checked by somebody else.** All 20 still run, once each and under the detector, since the list comes from the test program itself. On a stand-in package, a failure, a panic, the detector's exit status, a failed build
and an empty list each failed `race_apart`. No test's demand, limit, workload or seed has changed, so it is as strict but for three small things:

- The 20 minutes now bound each test, and not the package. Every deadline within a test is as it was.
- The detector no longer sees a race between two tests' unions, which share only package variables. A test with several unions still shows such a race, as do the other packages.
- `go test` also fails a test that calls `os.Exit(0)`, and this does not unless it passes `-test.paniconexit0`. No code here makes that call, and the `test` stage would catch one.

Why unions in one process hold each other up has not been traced. That the detector is the cause, and not the store, is likely but not shown.

`TestOnlyKnownCausesAllowGivingUpAReceipt` now refuses two lines that it allowed, as the black-box check has lost [two allowances](bug-t5-the-black-box-checks-allowances.md).

## After the rules became 8 and 9, and then 10 and 11

The tests that name a version of the rules name the new ones, and the vectors, the scenarios' hashes and the kept disks were written afresh. Every demand is the same.

## Two deletes that the simulator took for one

At 8738175 seed 5446 reported that a leaver erased a confirmed delete. It had not. One client had deleted one key on each branch of a fork, both times at index 117. The confirmed delete
was number 36 of its session, and both holders had it. The leaver's was number 52, and was never confirmed. The oracle matched an entry to an operation by index, client, key and value, and deletes have no value.

It now also compares the session and the number, from the receipt (`TestConfirmedDeleteIsToldFromOneOnAnotherBranch`). The write that a receipt is for always has both, so every confirmed write is guarded as before.
A second reader finds it as strict: a reply repeats the whole body of the write that it answers, and an answered write whose reply does not parse is a breach.

## After restores had attestations

Three tests need a restore in which an old copy has only versions to go by. Since [H67](bug-h67-restore-from-disks-far-apart.md) those restores go on at once, so the three now strip the attestations from the leader's answers.
They are `TestRemedyForLogsThatDifferKeepsTheSoundDisksWrites`, `TestOldCopyWaitsForNoVersionsThatNobodyHas` and `TestRestoreThatIsUnderWayIsNotSaidToDiffer`. Every demand stays, and the last also demands the reason `comparing`.

The store's check for leaks, `checkNothingLeaks`, now drops the [spare versions](bug-l37-history-freed-with-the-old-copy.md) with the other garbage, and looks for the values in the present volume.

**Checked by somebody else.** The three keep every demand, limit and seed. They now show only the way round by versions, and the same restores with attestations must serve
(`TestRestoreFromDisksFurtherApartThanHistoryServes`, `TestOldCopyGivesWayAlthoughNobodyHasTheVersionsBetween`). So they are as strict.
`checkNothingLeaks` was not quite: it passed over the versions of every volume, where a reset used to leave none behind. It now demands that no spare is left, and no version outside the present volume.

Since [L54](bug-l54-attestations-of-an-earlier-log.md), each forged attestation in `TestAttestationsLetNoForkUndoAConfirmedWrite` names the copy's incarnations. Otherwise all its cases would be refused for that alone.

## When the client stopped searching a key's history

A client no longer goes on when nothing can be shown ([W2](bug-w2-a-shard-that-went-back.md)), and prints no longer expire.

| Test | What changed |
|---|---|
| `TestOthersWritesDoNotHideThatAShardWentBack` | Its five cases "by the key's history" had the holders forget for good. They now know again after `patience`. The demand is the same |
| `TestHoldersThatDoNotKnowHideNoLoss` | It replaces the test of slow versions, with the same loss. It demands that no read succeeds while no holder knows, and then the refusal |
| `TestALookbackNeedsNoVersions` | It replaces the test of a lookback that cannot reach the change. That demanded a read within 2 s although no holder knew anything, which was the bug. This demands it with no versions at all, and one holder that does not know |
| `TestOneHoldersWordOnAPointDecidesNothing` | Where the two honest holders had forgotten for good, they now know after `patience`. Signed answers are held up like the others |
| `TestAReplicaKnowsThePointsThatItHasPassed` | It demanded that a print expires. It now demands that it does not |
| The tests that forge an offer | Its table has 32 more bytes, as every table now has |
| `TestLookingUpRepliesIsPaidFor` | Its invented replies name the true print of their index |

Somebody who wrote none of these has checked them, with the tests that the fixes for [W39](bug-w39-undone-write-not-listed.md), [A27](bug-a27-long-invented-run.md) and [A5](bug-a5-backdated-lie.md) edited.

- All are as strict about wrong answers as before. The fixes for A27 and A5 only took marks off, and that for W39 only added tests.
- Two demand less service: `TestALookbackNeedsNoVersions` and `TestOneHoldersWordOnAPointDecidesNothing` no longer demand a read while no two holders know the point. That cannot be had together with the fix.
  What is left of it is open, as [H80](bug-h80-prints-go-with-a-refill.md).
- `TestAReplyIsNotConfirmedByItsKeysHistoryUntilItsPrintIsFetched` was too lax. It had been changed to accept any verdict but "confirmed", which hid [H116](bug-h116-silence-cost-a-true-receipt.md).
  It now demands for two minutes that the client is told to wait.

## The check of truncation counted an old log

The simulator demands that an honest server drops the segments that it has closed. In seed 1478 at 3418b362 a holder came back on an old disk, opened blank, and was kept from joining by a rogue.
It dropped its new segments as they were released. But it must keep its old log (`internal/server/oldlog.go`) until it is refilled, and the check took the start of that for the start of what it retains.
The check now passes over the segments before a blank opening, if the server has lost a disk, holds the seat, has not caught up, and has dropped the segment of that opening. Of all later segments it demands the same as before.
A second reader finds it as strict. Only a pinned old log can leave the hole that it looks for, and a replica that has caught up is given no such excuse.

`TestLogOfAStoppedShardStaysFlat` has the same demand, and now also brings the absent server back and reads the data.

## Waits for a silent arbiter

These demanded a confirmation or a move in a history that [cannot be told](bug-h66-silent-arbiter-after-a-lost-disk.md) from one in which it hides confirmed writes.

| Test | What it demanded | What it demands now |
|---|---|---|
| `TestLostDiskDelaysConfirmationsOnlyUntilTheArbiterIsHeard`, the waiver | A waiver ends the wait, which is L42 | The wait and its status outlast the waiver, and end when the arbiter returns |
| `TestLeaverApprovesAMoveWhileTheArbiterIsAway` | A leaver that was switched off approves on a copy of its disk | The same, if its machine has kept the stamp. `TestLeaverThatHasLostItsStampApprovesNothingUntilTheArbiterIsBack` demands the wait, its status and its end |
| `TestBugRestartLongAfterAWaiverLetsAForkUndoAConfirmedWrite` | A confirmation after a power cut, with the arbiter off | The same after a crash of the process, on the same disk. `TestOnlyAPowerCutMakesAReplicaWaitForItsArbiter` has the power cut |
| `TestSuccessorApprovesOnlyInPlaceOfAnExposedArbiter` | Its setup has a waiver leave out a holder, while that roster's arbiter has never run | That server runs during the setup. Every demand is the same |
| The simulator's recovery | Confirmations and moves within a minute, whoever is silent | If those alone are lacking then, a replica's status must name an arbiter, the shard must have had a power cut, a lost disk or a waiver, and that arbiter or a holder that it waits for must be a rogue or evicted and off. That server is then made to answer (`internal/lab/sim/summons.go`), and all is demanded within another minute |

The scripted unions and the simulator keep a stamp for each machine. No copy of a disk has it, and a power cut loses it. `restartAsPlanned` keeps it. `TestCopyIsWholeOrAbsent` no longer expects a row that copies no longer get.

**Checked by somebody who wrote none of them.** The four tests are sound. Each old demand was made in a history that looks just like one that loses writes, and each is kept for the nearest history that does not.

The simulator's concession was too wide. It believed whomever `status` named. And any power cut of the run was cause enough, even one whose doubt had been answered long before, so a doubt that never ended would have passed.
Now the named server must have had an office in that shard by the oracle's own charter. And some honest server must have had no answer from it, about the shard as it now is, since its last power cut, lost disk or waiver.

Even so the wait is proven to be needed only among four firms. In larger unions this is an allowance for the open bug H66, and is counted apart: most of the six or so servers that seeds 1 to 600 summon. It must go if that is fixed.

Seed 2000007 then failed at 6adc512 on the same wait, among five firms, but with a breach for which nobody is made to answer. To widen the concession was proposed, and refused by its outside check as weaker. The oracle is unchanged.
That seed became a marked test of H66, and the surveys left that one breach of it to that test. The fix of [H119](bug-h119-handover-waits-for-the-next-second.md) then shifted the traces: 2000007 passes, and 1000077 shows the same stall. That stall has since been [mended](bug-h125-leaver-falls-behind.md). Its test is a scripted one, and the surveys excuse no seed.

## When a move that is handed over began to need the leaver's word

`TestArbiterThatIsDrainedHandsOverAtOnce` started the next arbiter on an empty disk after the leaver had died, and demanded its approval, which is [L70](bug-l70-two-arbiters-count-grace-apart.md).
That server now starts two seconds before the leaver dies, and the demands are the same.

Somebody else has judged it, by reading. **It demands less service:** the history is gentler, and in the old one the seat now stays empty for up to `grace`. The old demand was wrong, since the next arbiter cannot tell that it has not approved a rival and forgotten it.
The test still shows that a former's handover spares the wait for `grace`.

## What a crash took before its sync

The simulator's oracle went by two things that a server had only in memory when it lost power. No frame leaves before the sync, so nobody had been told of either.

| Seed | The oracle took | What had happened |
|---|---|---|
| 413 at c4e3d2f | Index 71 as committed, so that to overwrite it erased the last copy | The leader crashed before it had synced that commit, and never answered the write. A waiver then replaced the follower that had it |
| 14084 at 8f940eb | A rogue as proven guilty, so that the shard had to serve without its join grant | The only proof went with the crash |

A commit now counts while its process runs, and for good once it is synced. A server's proof counts once it is synced, which is stricter where a proof excuses an anomaly
(`internal/lab/sim/lasting.go`, `TestCommitCountsWhileItsProcessRunsOrOnceItIsOnDisk`).
A second reader finds it as strict for all that anyone was told. A commit that outlives a kill unsynced does not count while its server is down, but counts again before that server's first step.

## When approvers began to ask the stayers

Those are for [L50](bug-l50-a-withheld-move.md) and [W29](bug-w29-stale-read-is-confirmed.md).

| Test | What changed |
|---|---|
| `TestMoveThatIsWithheldUntilItsSignerIsRefilledLosesNoWrite` | It demanded that the withheld move goes through, and that a waiver is needed, which was the bug. It now demands that the move is not approved, and reads the write with no waiver |
| Those in which the rogue brings an approver a move, by `askApproval` | If the approver asks, both stayers' answers are handed to it at once. So each still tests the approver's own rule, with the same demands |
| `TestHonestSignerOfARivalMoveIsNotSuspected` | Its rogue arbiter signs the move with its cut |
| The planted bugs `move-needs-no-third-signature` and `leaver-approves-a-rival` | They also take out the asking, which would cover for them across a partition |

Somebody else has checked these, by taking rules out of the approver.

- **The first was less strict.** It would have passed had the rogue's process not answered, or the arbiter never asked. Now the rogue says yes, and the test demands that it was asked. It fails if the refilled stayer says yes too.
- **Those that use `askApproval` are as strict.** Three fail if a marked leaver approves, two if an arbiter in doubt does, and four if any server may. But `TestConsentAloneMovesNoSeat` had been left as it was, so the asking covered for the rule that it tests. It now uses `askApproval` too.
- **The rogue arbiter's signature and the two plants are as strict.** The demands are the same, and the oracle must notice the same harm.

`TestWaiverSeatsAServerThatKeepsAPassedOverCopyAndUndoesNothing` for a time settled its receipts before its second waiver. It passes without that, and is as it was.

## A true charge against a rogue

In seed 2341 at 34e27f0 a rogue forged a result into released history, and a client logged that as an error, as [A5](bug-a5-backdated-lie.md) says that it must. The simulator took the line for a fault of the client's.
It now accepts that one line, and only if it names a rogue.

**Checked by somebody else.** It is sound. The line still fails a run if it names an honest server, whatever disks were lost, and the oracle judges the challenge that follows as before.

## A delete that stood for a lost write

`TestABookmarkSaysNothingAfterAWaiver` deleted a key to stand for a restore that had lost it, and demanded that the import bring it back. To bring back a deleted key is [W54](bug-w54-import-writes-a-record-twice.md).
The test now goes on in a union that has the bookmark and the key's imported history, and in which the key was never written. It demands the same.

Someone who did not write that has checked it. **It is as strict.** It has the same four demands, and a key that was never written is what a restore leaves, which a delete was not. The bookmark is copied by the importer's own client, so it still counts.
With the comparison of waivers taken out of `findPlace`, it fails at its first demand. With the old bookmark still believed for a full export, it fails at its second. Neither form of the test has a key that went back to an older value: see [H106](bug-h106-lost-write-of-a-recurring-value.md).

## After imported histories came to need proofs

For [W56](bug-w56-imported-history-is-its-writers-word.md) and [W55](bug-w55-import-that-left-no-trace.md).

- `TestBugImportedHistoryWithAWriteLeftOutHasNoneMissing` demanded that the verifier accept a forged history with a warning. It now demands that it be refused.
- The vector `imported`, `TestBugImportedHistoryOfABusyKeyGetsAGap` and `TestImportedHistoryShowsWhereVersionsHadExpired` give their versions the proof that an export would. The vector demands the verifier's new words, and the tests the same as before.
- `TestDeleteIsNotRepeatedThoughTheExportHadItsValueTwice` is now a case of `TestDeleteIsNotRepeatedAfterItsKeyIsPutBack`, and is otherwise unchanged.

Somebody else has judged these, by reading. The first is stricter, and its old demand was the bug. The others are as strict, with the same sizes and batches.
But the first is now refused for having no proof at all, so it no longer shows that a cut is noticed. `TestEveryImportedVersionNeedsTwoFirmsSignatures` now has that case, with a true proof.

## A wait for a dead holder

In one of its three cases `TestReceiptsOfADeadSignerAreSettledAfterAWaiver` has one holder dead and another's disk lost, and demanded verdicts at once. [H95](bug-h95-waiver-waits-for-a-dead-holder.md) shows that to confirm anything then can lose confirmed writes.
That case now demands that the status names the dead server. It then says that it knows of no move, and nothing else, and all the old demands follow. The old demand lives on in H95's marked test.

Somebody else has judged it, by reading. **That case demands less:** verdicts come only once the dead server has spoken, which no dead server does. Its demands on what is confirmed are the same, and the other two cases are unchanged.
The old demand was wrong. `TestWaiverBesideALostDiskHidesNoConfirmedWrite` has a history that looks the same to every survivor, and in which a confirmation hides a confirmed write.

## When holders began to search behind a withheld stretch

`TestLeaverKeepsTheVersionsThatNoHolderCanTake` demanded that the holders have one version of three, which was [L55](bug-l55-versions-behind-a-withheld-stretch.md). It now also loses the asks of that search, and demands the same.

Somebody else has judged it, by reading. It is as strict: the fault is harsher, and is needed for the leaver to have the only copy. The old history is `TestHoldersTakeTheVersionsBehindAWithheldStretch`, which demands all three versions.

## When attestations began to name their disk's past

Since f3a0978 the forged attestations in `TestAttestationsLetNoForkUndoAConfirmedWrite` name the copy's own incarnations. Somebody who did not write that has checked it, and it is as strict as before.
No case, limit or demand has changed, and the rogue is only given more. Without those incarnations the rule of [L54](bug-l54-attestations-of-an-earlier-log.md) would refuse every case, and hide a fault in the other rules.
The case that must give way still does, so each other case is refused for its own reason.

## When a lost read could be borne out by a later one

Those are for [H102](bug-h102-reads-of-a-lost-stream.md).

| Test | What changed |
|---|---|
| `TestWriteIsConfirmedThoughItsStreamIsLost`, `TestReadOfTwoDisplacedStreamsIsNotConfirmed`, `TestLostStreamCostsOnlyItsOwnReads`, `TestReadInALostStreamIsConfirmedByAWitnessThatWasDown` | They had a true read of an unchanged key given up, which is now confirmed. The key now changes after the read, and the demands are the same. The second still fails without the rule that it guards |
| Those that demand that nothing is given up, by `confirm`, `expectHealth` or a count | A sequel could now cover for a witness that fails to replay. So they also demand that no result needs one. The two of H105 change the key |
| `TestReadsThatAWitnessHasCommittedOutlastACrashLoopOnANewDisk` | It counted only from the end of the crash loop, and so missed that six reads were given up before. It now counts from the start, and allows one, which it names: that one's feed was never sent, and its key has changed |

Somebody else has judged these, by reading but where a run is named.

- **The four whose key now changes are as strict about wrong answers.** To demand that a true read is given up was no promise. `TestReadOfTwoDisplacedStreamsIsNotConfirmed` had stopped checking the value that it reads, and does again.
  H102's marked test now shows only what is left of that bug.
- **Those that count sequels are as strict.** The simulator and the black-box check do not count them, so there a sequel can cover for a witness that fails to replay. The plant `late-receipt-is-gone` is still noticed, at seed 25.
- **The crash loop is stricter in sum, and demands less in one respect.** Run before the change, the old test passed with six reads given up, so it was wrong. But it allowed none to be given up after the loop, and the one now is, as it first waits for its sequel. The old form fails on that.
  The allowance would also have covered a write, had that read been confirmed. It now covers only that read.

## Changes that had no entry

The removed and changed lines of the tests, the lab and `.ci` from 8738175 to c793c836 were read by somebody who wrote none of them. One change demands less.

**`TestSlowReplicasMostlyElectALeaderBesideAQuickRogue` was weakened at eb12d152.** After the first answered read it had demanded a second. That fails, as the new leader does not last, and the demand was dropped.
The test was not wrong: the failure is part of [H86](bug-h86-quick-rogue-beside-slow-replicas.md). The old demand is back, with the same seeds, as `TestSlowReplicasKeepTheirLeaderBesideAQuickRogue`, and passes since that was fixed.

| Change | Verdict |
|---|---|
| Five plants are sought in [aimed runs](aimed-runs.md), and no longer from seed 1 | The harm that must be noticed is the same. That shows that the oracle sees it, and not that a random run would reach it |
| The simulator passes each batch through `frame.Sendable` | That is the fix of A48, and no excuse. But the simulator calls it by itself, so it would not notice a real server that did not |
| `TestAnUnconfirmedResultHidesNoLossOfAConfirmedOne` no longer mends the network after its restart | The demands are the same, and it passes either way |
| The fix of H116 at 56e8c59c | It changed no test |

## When a leaver began to be kept up

`TestLossBesideAnEmptyLeaverAsksForAWaiver` relied on nobody refilling a leaver, which was [H125](bug-h125-leaver-falls-behind.md). Its shard now heals by itself, as `TestLossBesideAnEmptyLeaverNeedsNoWaiverWhileTheThirdLeads` demands.
The old test now loses the leader's offers until that has stepped down, and its demands are the same.

## A shard that stops for a missed move

These demanded an answer from a shard that was known to lack a confirmed write, which is [W33](bug-w33-plain-reads-after-a-missed-move.md).

| Test | Change |
|---|---|
| `TestShardWaitsForTheSuccessorThatAWaiverHasMissed`, `TestShardWaitsForAStayerOfAMissedMove`, `TestWaiverThatLeavesOutBothStayersHidesNoConfirmedWrite`, and their `missMove` | Once the move is known they demanded a read, and a write that stays unconfirmed. They now demand that neither is answered. They read the confirmed write back as before |
| `TestSuccessorThatAWaiverHasMissedGivesWayToNobody` | After the waiver that seats the successor it took any read. It now demands the confirmed write, and a confirmation |
| `TestMissedSuccessorRefillsTwoHoldersThatAreEmptied` | It looks for the new advice in the log. The rest is the same |

## The waiver that replaces an old branch

Both are for [H94](bug-h94-first-waiver-leaves-two-branches.md).

| Test | Change |
|---|---|
| `TestFirstWaiverServesBesideACopyOfALostBranch` | It signed a waiver that kept both honest seats, as `status` then said. It now signs what `status` says, and still only one. It demands the same read |
| The simulator's `rescue` | It now leaves out a holder that the honest statuses show to have an old branch, as `status` does. It still signs one waiver, and has no new excuse |

## A second signature that the network took off

The three tests of `TestOldResultIsNotTakenForABackdatedOne` removed the acknowledgement from an honest server's result, on that server's own connection. No network can, as connections are authenticated,
and a relayed receipt with one signature is refused. Only the server itself can send such a result, which is what [A5](bug-a5-backdated-lie.md#a-result-with-one-signature) now holds against it.

They now give the client what an honest server can send, and the client cannot check: a follower's acknowledgement under a roster that it never hears of. Their demands are the same, and all three now also demand that nobody suspects the server.

The simulator accepted one error in a client's log, if that named a rogue. The line has new words, and is accepted on the same terms.

## When an old copy began to follow the prints

Four tests need a restore in which an old copy has only versions to go by. Since [H79](bug-h79-restore-with-no-attestation.md) the prints end that wait, so those tests now lose the prints as well as the attestations.
They are `TestRemedyForLogsThatDifferKeepsTheSoundDisksWrites`, `TestOldCopyWaitsForNoVersionsThatNobodyHas`, `TestRestoreThatIsUnderWayIsNotSaidToDiffer` and `TestWalkThatOnlyDripsIsSaidToDiffer`.
`TestRestoreGoesOnByAttestationsUnderAnyRoster` loses them too, or it would pass with no attestation. Every demand, limit and seed stays.

## The check of the changes for W33, H94, H125 and H79

Somebody who wrote none of them read what those fixes, and those of L85, L93, L97, L98 and H126 to H128, changed in the tests and the simulator. One change demanded less.

**`TestSuccessorThatAWaiverHasMissedGivesWayToNobody` no longer reached the rule of [L49](bug-l49-missed-successor-gives-way.md).** Its holders now give way first, so it passed with that rule taken out.
`TestMissedSuccessorGivesWayToNoHoldersThatHaveNotStopped` makes the old demand, and fails without the rule.

| Change | Verdict |
|---|---|
| The four tests that now demand a stop, and `missMove` | As strict. A write that is refused cannot be confirmed, and each still reads the confirmed write back. They fail if a successor's word is spared |
| The advice that `TestMissedSuccessorRefillsTwoHoldersThatAreEmptied` looks for | As strict |
| `TestFirstWaiverServesBesideACopyOfALostBranch` | As strict: one waiver, the same read. It signs the old waiver unless the statuses name the old branch. It repeats the gateway's rule, which has a test of its own |
| The simulator's `rescue` | As strict. The holder that it leaves out has gone back to an old disk, and so counts as one loss either way. Unlike `status` it also replaces the rogue in that waiver, as it did before |
| `TestLossBesideAnEmptyLeaverAsksForAWaiver` | As strict. The case that it had is now a test that demands more |
| Seed 1000077's marked test became a scripted one | Stricter: the surveys excuse no seed |
| `TestKeptUpLeaverHelpsToCommitNothing`, at e2c42e40 | Stricter: the leaver must get what is committed, and nothing more |
| The five tests that now lose the prints | As strict. Those that wait still check that they do, and the case with prints has tests of its own |
| `sideBranch`, `newUnion` of the disputes, and the end of `TestLogOfALeaverThatHasLostItsDiskIsReleased` | Only moved into helpers |

## Verdicts on the changes for A5, C31, H32, H86 and W73 to W76

Somebody who wrote none of these read every changed line of a test. One change checked less, and a new test makes up for it.

| Change | Verdict |
|---|---|
| 669b2ee6: `readWithOneSignature`, and so the three of `TestOldResultIsNotTakenForABackdatedOne` | The old tests were wrong, as said above, and the demands are stricter. But their result now counts as countersigned, so they **no longer reach the code that dates one**: they pass if it dates every result. Nor did the tests of A5 notice if a result was dated by what the client saw *after* its request. `TestOvertakenResultOfAnUnknownSignerIsNotTakenForABackdatedOne` fails for that |
| 669b2ee6: the simulator's accepted error | As strict. It must still name a rogue |
| eade98c3, 669b2ee6, 60a446e4, c968587d: marks taken off tests of A5, A58, H86, H118 and C31 | Stricter. Their bodies and seeds are the same |
| 60a446e4: `TestRogueThatAnswersLateLengthensNoWait` | As strict. `quicker` is what `roundTrip` returned at that moment, and the limit of 2 s stays |
| 60a446e4: `spoilElections`, `slowPair` | As strict. The old callers have the same limit and delays |
| e4e0984c: `doForged`; f100fcab: `expectNewsAfterARead` | As strict. Each only gains a case |
| cfaa1dd8: the model of a key, `surveyWith`, the vectors | As strict for every condition that a load had used. For the new one, any conflict is excused on a key that has a delete of unknown outcome. The vectors changed with their format's number |
| c968587d: `sendAtOnce`, `newSiegeOf` | As strict. The old test has the same limits, floods and 30 s |
| 35bb1213: 384 MiB for 448 | Stricter for the floods and the accounts. The test of the lowest limit follows the program |
| d81b172d, 2a868740 | They only add tests. `TestLogOfALoneReplicaStaysFlat` is unchanged, and still marked |

## A shard that stops for the last copy

All are for [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md). Each demanded that a shard go on in a case that it cannot tell from the loss of a confirmed write.

| Test | Change |
|---|---|
| `TestWaiverSeatsAServerThatKeepsAPassedOverCopyAndUndoesNothing`, `TestSeatGoesHomeToAServerThatKeepsAPassedOverCopy` | The server now returns after `grace`, which is shorter, and the demands are the same. The old timing is `TestShardGoesBackToAPassedOverCopyThatItStillAwaits`, which demands the stop, and the older write back |
| `TestTwoThatOpenBlankInTurnGoBackToTheirLogsAfterAWaiver` | It demanded a confirmation while the holder that was left out was silent. It now demands that the status names that one, and the confirmation once it has answered |
| `TestWaiverIsNamedForASuccessorThatTheCharterShowsToBeMissed` | A server that a timely waiver has left out is now named. A new case holds that one which never had a seat is not |
| The simulator | A new step (`internal/lab/sim/lastcopy.go`): the firms seat the server for which a shard has stopped, or evict it if it is a rogue. That takes a second failed holder in that roster, and an honest server must have a write that a holder lacks. Any other stop still fails the run |

A tester who did not write them has checked them, by reading.

- The two tests of a passed-over copy demand the same, of a later return. What they demanded of an early one is given up, as the fix must, and the new test pins what happens instead.
- `TestTwoThatOpenBlankInTurn…` no longer demands a confirmation beside a silent holder. That is the fix's stated cost. It demands the value as before, and now the status too.
- The gateway's test is as strict: one case has changed sides with the rule, and a new one keeps the refusal.
- `TestLeaverKeepsNoSeatByNamingAProcessThatNeverWas` is stricter, since no note now lapses while it runs.
- The simulator's step excuses no stop that the status does not name, and the shard must serve after it. It is looser than the table says in two ways. The second holder may have failed at any time in the run, and not only in that roster.
  And its waiver counts the holder that it unseats as one more failed seat, so it can be the third, after which the oracle concedes confirmed writes too. It never demands that the last copy's writes come back. Only the server's tests do.

## Imports that go by a place

For [W105](bug-w105-overtaken-version-stops-an-import.md) and [H106](bug-h106-lost-write-of-a-recurring-value.md).

| Test | Change |
|---|---|
| `importAndLose`, the set-up of `TestLostDeleteOfAKeyThatWasDeletedBeforeIsMadeUpFor` and of a case of `TestImportsOfKeysThatComeAndGo` | Its answer to a write that is to be lost now has a revision, as a gateway's has. It knows a voucher by any condition from 2⁶² up. No demand has changed, and the first test still fails on the old code |

**Verdict**, by somebody who wrote none of it: as strict. The same writes are lost, the demands are the same, and with this set-up the first test fails on the code before d383c4b9.
The revision that it makes up is one that the shard never reaches, whereas a restored shard gives out the lost ones again. That was [tried on real processes](bug-h106-lost-write-of-a-recurring-value.md), and held.

For [W121](bug-w121-record-that-needed-no-write.md), `exportEach` can now put several writes in one export. No earlier caller's writes have changed.

## Verdicts on the changes for L115, L132, L133, H172 and W93

Somebody who wrote none of these read each beside its earlier form. None demands less.

| Change | Verdict |
|---|---|
| `TestNoAmendmentDoesWithoutANeededCopy`, up to d398e11d | Stricter. All 21 cases of c1191550 have the same states and verdicts, beside a seventh server that holds nothing. A server that is whole or recovering now also says that it is sound, as a real one does unless it has lost data. That is a state of its own, in three new cases. A liar now claims to be whole |
| dc86b185: `TestRogueSuccessorOfAMissedMoveStopsNoShard` | As strict. Its set-up moved into `revealSecretMove`, with the crash at the same step. Since it was first written it has gained a write in each round |
| 2859d6f1: `TestForkIsProvenAlthoughTheShelfWasFilledFirst` | As strict. `outrunShelf` has the same 80 restarts, seeds and pauses, and the mark expects the same failure |
| f4f880d1: `TestNoAmendmentDoesWithoutANeededCopy` | Stricter by seven cases, with the same verdicts on the rest. Holders that are whole or recovering now also say that they have every confirmed write, and two new states do not |
| ef1782ac: `TestSuspicionForASecondSignatureEndsOnceItsSignerIsKnown` | As strict. The signer and the demands only moved into helpers |
| ef1782ac, e4e0984c: `TestForgedResultIsNotBorneOutByASequel` | Stricter by one forgery. `confirmEverythingAt` answers and drops the same frames |
| 60a446e4: `TestRogueThatAnswersLateLengthensNoWait` | As strict. In a shard that has not stalled, `roundTrip` returned `quicker`. The waits that are now kept for each peer do not go through that, and are held by the election within 2 s, which is unchanged |

Two more changes are that tester's own, and are judged [below](#verdicts-on-the-changes-for-l126-l128-l140-h210-h211-and-c43). `TestNoAmendmentDoesWithoutANeededCopy` gains four cases, for L140 and H210.
The set-up of `TestServerThatWasSwitchedOffIsNotAwaitedAfterALaterMove` moved into `moveAfterADrain`, for H211.

## A second process that announces itself

For [L128](bug-l128-displaced-process-in-a-later-roster.md). The verdicts are [below](#verdicts-on-the-changes-for-l126-l128-l140-h210-h211-and-c43).

| Test | Change |
|---|---|
| `TestDisplacedProcessPassesOnNoHandover` | The second process's notices to the next arbiter are lost. Otherwise the first is refused before the handover matters, and the test says that it shows nothing. Its demands are the same |
| `TestWaiverBesideADiskThatGoesBackWithItsStampLosesNoConfirmedWrite` | For [L126](bug-l126-waiver-beside-a-disk-with-its-stamp.md). Its machines keep the note of synced batches. It now also demands the stop, and the write back |

## Stops without end

For [H131](bug-h131-no-waiver-for-the-last-copy.md). The verdicts are [below](#verdicts-on-the-changes-for-h131-h240-l150-l151-and-w121).

| Test | Change |
|---|---|
| The simulator's `checkLastCopies` | Stricter. It used to start the time for recovery again at every stop for a last copy, so a stop without end never failed. Now only a signed amendment does that, three times for a shard at most. The waiver has the seats that `status` names when no rogue answers, and none is signed if it names none. A rogue that claims the copy is evicted, as before. No seed, workload or other limit has changed |
| The same step's waiver | Stricter. The holder that it unseats no longer counts as a failed seat, so it concedes no confirmed write that was not conceded before. Still loose: the second holder may have failed at any time in the run, and a run that had three failed seats already demands nothing of the last copy's writes. Both have since been [tightened](#the-oracle-for-two-rogues-and-for-the-last-copy) |

## A doubt that lasts until a stream is noted

Since [L117](bug-l117-first-process-asks-last.md), no answer ends all of a replica's doubt before it has joined. `TestArbitersWordEndsNoDoubtOfARosterThatSeatsIt` waited for that in its set-up, and now waits for the part that the arbiter's answer does end. Its demands are as they were.

## Verdict on the changes for H220, H221, H226, H129, H130 and C43

Somebody who wrote none of these read their commits. Only e93fff44 changes an existing test, and the others only add.

| Change | Verdict |
|---|---|
| `TestWritesThatWaitKeepNoFrameInMemory` | As strict. The same writes are made in `putInOwnFrame`, the same frames are watched, and the demand is unchanged |

One more change is that tester's own, and is judged [below](#verdicts-on-the-changes-for-h131-h240-l150-l151-and-w121). The set-up of `leaveUnreplayed` moved into `cutOffAfter`, for H240, with the same steps.

## Verdicts on the changes for L126, L128, L140, H210, H211 and C43

Somebody who wrote none of these read each beside its earlier form. None demands less.

| Change | Verdict |
|---|---|
| `TestWaiverBesideADiskThatGoesBackWithItsStampLosesNoConfirmedWrite` | Stricter. The faults are the same, the note is one that real machines keep, and it also demands the stop and the write |
| `TestDisplacedProcessPassesOnNoHandover` | As strict. Losing the notices takes a second defence away, so the handover is still what it tests |
| `TestArbiterOfALaterRosterNamesTheSecondProcess` | Only its mark has gone |
| `TestArbitersWordEndsNoDoubtOfARosterThatSeatsIt`, for L117 | As strict. It still fails if an arbiter's word ends the doubt of later rosters, though now in its set-up. Its later demand is probably met by the announcement alone |
| `TestNoAmendmentDoesWithoutANeededCopy` | Stricter by four cases. One waiver has been given a name, and is the same |
| `TestServerThatWasSwitchedOffIsNotAwaitedAfterALaterMove` | As strict, with the same steps, waits and seed |
| `TestWritesThatWaitKeepNoFrameInMemory` | As strict. The making of each frame moved into `putInOwnFrame` |

That tester added two cases to `TestNoAmendmentDoesWithoutANeededCopy`, for [L150](bug-l150-eviction-of-a-leaver.md). For [L151](bug-l151-stamp-in-a-read-only-directory.md) the set-up `startWithToken` now fails if the start does. No demand has changed.

## Set-up that is shared with the tests of L139, C44 and H228

No step or demand has changed. The verdicts are [below](#verdicts-on-the-changes-for-l139-c44-h228-w135-w136-and-l160).

| Test | Change |
|---|---|
| `TestDisplacedProcessInALaterRosterUndoesNoConfirmedWrite` | It passes its wait for the move to `moveBesideFirstProcess`, and its wait for the next is `certifyNextMove` |
| `TestServerWarnsOnceItsSeatsOutgrowItsLimitOnMemory` | Its union is `unionOfManyShards`, and its waiver `seatEverywhere` |
| `TestOverflowIsBoundedAndKeepsItsLongestRun` | Its streams are opened by `afterCrashLoop`, and it asks by `judgeReceipt` |

## Verdicts on the changes for H131, H240, L150, L151 and W121

Somebody who wrote none of these read each beside its earlier form. None demands less.

| Change | Verdict |
|---|---|
| The simulator's `checkLastCopies` | Stricter. The same stops are excused, but more time takes a new amendment, three at most. It asks the gateway's own function for the seats, with a poll that it makes up, so it would not notice if `status` named some other amendment first |
| The same step's waiver | Stricter. It takes back only what that waiver had conceded. A first waiver that leaves no honest holder with the records still concedes every write, so only the server's tests demand the last copy's writes back then |
| `exportEach` | As strict. No earlier caller has a comma in a value, and the empty value is still one delete |
| `leaveUnreplayed` and `cutOffAfter` | As strict, with the same call, cuts and waits |
| `TestNoAmendmentDoesWithoutANeededCopy`, for L150 | Stricter by two cases |
| `startWithToken` | Stricter. It also fails if the start does |

Three more changes are that tester's own, and are judged below. For W135 and W136 the set-up of `overlappingImportEnds` moved into `interruptWiderImport`, and that of `recordNeededNoWrite` into `repeatAfterUnevenRestore`, which also checks the value after the second export.
For L160, `TestServerDoesNotStartBesideAStampOrTokenThatItCannotRemove` gains a demand.

## Verdicts on the changes for L139, C44, H228, W135, W136 and L160

Somebody who wrote none of these read each beside its earlier form. None demands less. The tests of L139, H235, H255, W135, W136 and L160 were also run with those fixes taken out, and each failed.

| Change | Verdict |
|---|---|
| `TestDisplacedProcessInALaterRosterUndoesNoConfirmedWrite` | As strict, with the same two waits in the same places |
| `TestServerWarnsOnceItsSeatsOutgrowItsLimitOnMemory` | As strict, with the same limits, waiver and demands |
| `TestOverflowIsBoundedAndKeepsItsLongestRun` | As strict. It opens as many streams, of the same length, and asks the same after the same crash |
| `overlappingImportEnds` | As strict. The same prefix is interrupted at the same request |
| `recordNeededNoWrite` | Stricter. It also demands the value after the second export, which in both cases is the first one's |
| `TestServerDoesNotStartBesideAStampOrTokenThatItCannotRemove` | Stricter by one demand |
| `TestSecondProcessWhosePingsAreMissedLosesNoConfirmedWrite` | Only its mark has gone |

Three more changes are that tester's own, and are judged next. For W137, the cases of W135 and W136 are told which gateway to use, and pass the one that they had.
For W138 a part of `interruptWiderImport` moved into `interruptBeforeHistory`. For L161 the set-up of the test of L151 moved into `leaveUnremovable`.

Somebody who wrote none of the three read each beside its earlier form, and ran it at cadf5465.

| Change | Verdict | With what taken out it fails |
|---|---|---|
| The gateways of the cases of W135 and W136 | As strict. Each passes the gateway that it had, and so do the two of W121 | Both, without `lastLikeImport`. Those of W121, without that and their own rule |
| `interruptBeforeHistory` | As strict. The same request is refused, and the same error demanded | The case of W135, as above. That of W120, if `hadPlace` is not heeded |
| `leaveUnremovable` | As strict, with the same steps for both files | For both files: all demands without `removeLeftover` (L151), and the second with `private` for `ours` (L160) |

## Verdicts on the oldest entries

These are the sections from "The oracle's time for a move" to "After clients came to refuse a shard that has gone back" that had no verdict. Somebody who wrote none of them compared the tests below with their earlier forms.
The runs were at cadf5465, with several rules taken out at once, and each test failed on the demand for its own unless that is said.

| Test | Verdict | With what taken out it fails |
|---|---|---|
| `TestReceiptsAreFoundAcrossDaysUntilTheyExpire` | As strict, with the same lists | The expiry |
| `TestRestoringSaysWhatMayBeLostAndFindsTheCopies`, `TestBugRestoreErasesSoundDisks` | Stricter, by six cases and by five. The old third seat was the bug | The third seat for a later holder, in three cases and in five |
| `TestBugSuccessorKeepsToTheRootOfADiscardedBranch` | Stricter. It takes a second defence away | The turn at a part that does not match |
| `TestOneFirmCannotHaveAClientAuditEveryServerAtOnce`, `TestBugRelayedAuditsMakeAnHonestServerSuspected` | Stricter | `triedByEnough` |
| `TestChallengesThatHonestMembersRelayKeepNoServerSuspected` | As strict | The longer wait after a late answer |
| `TestLeaderCannotKeepARevokedClientWritingByAFalseFeed` | As strict | The rule that only a verified amendment counts |
| `TestBugLosingManySeatsAtOnceOverflowsABatch` | Stricter in its demands, with less data | The wait for the next batch |
| `TestLongLosingManySeatsAtOnceOverflowsNoBatch` | It bounds the batch that stopped the server. But **it no longer starts that server again,** as the old test did three times | Not run |
| `TestBugSlowAnswerMakesAnHonestServerSuspected` | As strict about the workers. Only the long test of [A7](bug-a7-slow-jobs-take-all-workers.md) has real processes | The worker that is kept for the server's own answers |
| `TestTwoProcessesWithOneKeyBackOff` | As strict, with the same bounds | The wait between openings |
| `TestServerThatIsShownAHigherNumberOpensAboveIt` | As strict | The number that it was shown, though in its set-up |

The rest were only read.

| Test | Verdict |
|---|---|
| `TestLongLogsStayFlat` | The same limits. It no longer covers a union that keeps versions for longer, whose disks must grow |
| `TestNoCutConvicts`, `TestUnknownRulesConvictNobody` | As strict. Every cut must still be invalid |
| `TestBugPaddedProofStaysInEveryMembersMemory` | Stricter about memory. It dropped the 8 MiB, which the marked `TestNoProofHasEightMiB` demands |
| `TestBugStoredProofTakesItsMemoryAgainAtEveryStart` | Stricter, with the same limit |
| `TestCommitAfterASnapshotConfirmsNoEarlierReply`, `TestOverlappingRefillsLeaveNoGapInTheSteps`, `TestStayerCannotPlantRecordsOnASuccessor`, `TestLateAnswersThatAMemberKeepsTakeBoundedMemory` | The same demands. Only the way to the attack has changed |
| `TestBugOneRogueKeepsAllOfAClientsReceiptsOnItsDisk` | Stricter in its counts, on a disk in memory |
| `TestLongBugReportsOfOneServerStopAShardOfThreeOthers` | Stricter. It has the same 65 s and 10 s, and is not skipped on a slow machine |
| `TestBugReportsSilenceAServer`, `TestBugDescendingMarksTakeAClientsGoroutine` | The same limits. The race detector no longer sees these two |
| `TestForkIsProvenThoughItsWitnessRestartsBeforeComparingIt` | Made up for: the test with the three ticks has lost its mark |
| The three that initialise their disks again, and `TestRecordsMoveToAUnionWithOtherShards` | As strict. Only the set-up has changed |
| `TestSeenToFailWhenEveryDiskIsOld` | Stricter by one demand |
| The four tests that returned early | They were weaker, which was [T1](bug-t1-attacks-that-returned-early.md) |

These still have no verdict: the oracle's time for a move and its waiver for a shard that has gone back; the three changes after the rules became 6 and 7, and those after 8 to 11; `TestLongFaults`; the two tests of L7; the frames that must not decode;
`TestBugOneFrameOfEvidenceTakesGigabytesOfAServer`; `TestSilentServerIsPursuedAfterItsWitnessRestarts`; the two that only became long tests; and those that replaced package `hunger`.

## Changes for L161

| Test | Change |
|---|---|
| `TestTokenIsNotKeptWhereItCouldBeCopiedOrPlanted` | It also demands that the start be refused |
| `TestStampOutlastsNoRunThatKeptNone` | It demanded that a run with a shared directory delete the stamp. It now demands that there be no such run |
| `TestServerDoesNotStartBesideAStampThatAThirdUserOwns` | Its mark has gone. Without root it takes `/` for the other user's directory, where it was skipped |

**Verdict**, by somebody who wrote none of them: as strict. All three fail on the code before d904b3c8. But the directory of `leaveUnremovable` is now refused for its mode alone,
so its two tests no longer reach the file that cannot be removed. `TestServerDoesNotRunInItsOwnDirectoryBesideAFileThatItCannotReplace` was added for that.

## The oracle for two rogues, and for the last copy

For [H229](bug-h229-simulator-demands-service-of-two-rogues.md), [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md) and [T9](bug-t9-simulator-blames-the-waiver-for-the-last-copy.md). No seed, workload or fault has changed.

| Check | Change |
|---|---|
| Service of a shard with fewer than two honest holders | **It demands less,** as nothing is promised there. The firms also step in when the minute ends, if nothing else is lacking |
| `TestNoServiceIsDemandedOfAShardWithOneHonestReplica` | Its mark has gone. It now takes a whole look, and also demands the rescue, and a breach if the shard then does not serve |
| The second failed holder, which a stop for a last copy takes | Stricter. A lost disk or a reboot no longer counts if that holder's status showed it made good when the waiver was signed (`TestFailureThatWasMadeGoodBeforeAWaiverExcusesNoStop`) |
| The last copy's writes | Stricter. If that copy has every confirmed write, the last reads must show them once it is seated, even after three failed seats (`TestLastCopyMustBringItsConfirmedWritesBack`) |
| Unconfirmed results from before that waiver | **It demands less.** After two failed seats they are conceded until the waiver that undoes them, which is T9 |
| `TestServerRefusesALimitOnMemoryThatIsTooLowForItsSeats` | The same demand. [Without its fix](bug-c42-limit-on-memory-ignores-seats.md) it now fails, where it hung |

Still loose: any failure after the first waiver counts, however late, and so does an earlier one of a holder that was down or had no leader just then. A write from the other branch with a higher revision passes for one that has overwritten the last copy's.

**Verdicts**, by somebody who wrote none of them. With each rule taken out of the oracle, its test failed. No survey of seeds was run.

| Check | Verdict |
|---|---|
| H229 | It demands less, and rightly. The rescue comes once, only with fewer than two honest holders, and only if all else is met. Every shard's later phases are then timed from it |
| L96, both rules | Stricter. They only take excuses away |
| T9 | It demands less, and rightly: that waiver undoes such results by design, and no confirmed one is conceded. It is a little wider than it need be, as two failed seats at any earlier time will do |

## Imports that log their intents

By the fix of [W137](bug-w137-imports-through-two-clients.md) an import replaces a user's write only with `--overwrite`. Two tests had relied on its doing so without. Their developer changed them, and both still fail on the code before the fix.

| Test | Change |
|---|---|
| `TestSeriesGoesOnAfterAResumedImportOfAKeyThatAUserHadWritten` | It first demands that the user's write stays. The import that is interrupted then has `Overwrite`, and its next run and the next export have not. It also demands that a later write of a user stays |
| `recordWasLeftAlone`, in `TestRecordThatWasLeftAloneIsNotWrittenThroughAnotherClient` and `TestImportsOfKeysThatComeAndGo` | The first import of the third export has `Overwrite`, so that it still writes the key. The imports after the restore have not, and the demand is the same |

The tests of W108 and W137 have lost their marks, and place_test.go is now intent_test.go.

**Verdicts**, by somebody who wrote none of them.

| Test | Verdict |
|---|---|
| `TestSeriesGoesOnAfterAResumedImportOfAKeyThatAUserHadWritten` | As strict, under the new rule: the series must still go on after an interrupted import has replaced a user's write. On the code before the fix it fails at its new first demand, so that failure does not show W138 itself |
| `recordWasLeftAlone` | As strict. Through another client it fails on the code before the fix, at the same demand. Its restore takes back only the history, which no longer decides anything, so lost intents are left to the model test |
| `TestImportsReplaceOnlyTheirOwnOlderWrites`, as 0ede412c loosened it | **Not as strict.** What it now allows is a bug, [W147](bug-w147-restore-brings-back-an-earlier-intent.md), which has its own test. It also allows more: once any note is lost, the same client, key and value will do, whatever version the write follows. With a fault planted, so that an older record with the same value takes over a version's intent, it excused 5 of 77 writes out of order. It caught the rest |

The model's seeds do not repeat: with one planted fault, two runs failed on different seeds. Its 16 seeds passed eight times out of eight on the true code.
Three rules have no test. The whole package passes if a write's name leaves out the version that it follows, a version that needs no write keeps its older record, and the earlier of two intents for one write is kept.

**Since then**, with the fixes of W146 to W151 and W153:

| Test | Change |
|---|---|
| `TestImportsReplaceOnlyTheirOwnOlderWrites` | The loosening is undone, and after a restore it no longer excuses a user's write that repeats a finished import's. Its seeds now repeat: histories are stored in order, and a bookmark's shard does not depend on the exported union's hash |
| The tests of W146, W147 and W148 | Their marks have gone. The set-up of W147's moved into `exportAll` and `interrupt`. W148's also demands the report |
| `memoryUnion` | A history comes with a receipt, as from a gateway, for W153 |
| `TestRulesOfIntents` | New. It has cases for the three rules, each of which fails with its rule taken out |

**Verdict**, by somebody who wrote none of them: as strict, and the model is stricter. Seven rules were taken out in turn (the waiver in a pending intent's name, sealing, and those of W148 to W151 and W153), and the test of each failed.
The model's 16 seeds noticed none of the seven, so those rest on the single cases. None of these tests fails without the look for a new waiver in `standsFor`.

## Changes for H241 and H256

| Test | Change |
|---|---|
| `TestLeaverThatAnswersNoChallengeHoldsUpNoReceipt` | Its mark has gone. The old case is one of six |
| `TestLeaverThatShowsANewWitnessNoStreamHoldsUpNoReceipt` | The same signature is now passed to its set-up |
| `TestReadThatADeadServerSignedIsConfirmedAtOnce` | The third replica restarts after the waiver, or H256's fix would hide a loss of H255's. It also counts results that were given up before its last wait |
| `TestReadThatADeadServerSignedIsConfirmedAfterItsWaiver` | Its mark has gone, and it has four cases. It counts likewise, and its client is no longer told of the closed connection |

**Verdict**, by somebody who wrote none of them: as strict. The first fails in five of its six cases without H241's fix, the old case among them. The second still fails without H240's fix, and the third without H255's.
The fourth fails in all four cases without the witness's note. Its old case, in which the client is told of the closed connection and still cannot reach the third replica, is no longer run.

## Changes for L183

Judged by somebody who wrote neither.

| Change | Verdict |
|---|---|
| `TestOneHolderPinsALeaversCopyOnlyForGrace` was split in two | No demand, limit or fault is lost. `TestLeaverListsItsLastWritesWhileOneHolderPinsItsCopy` adds one, and fails if the leaver lists nothing. But the store no longer meets the other half, which is now marked as [H280](bug-h280-holder-pins-a-leavers-copy.md) |
| The plant `leaver-does-not-ask` moved to keeping.go | The same bug: a leaver erases its copy without asking. Seed 2000015 notices it at b11b62ec |

## Changes for L173

| Test | Change |
|---|---|
| `TestServerThatStartsOnAnAbandonedRestoreLosesNoConfirmedWrite` | Its mark has gone. Its server's charter now comes from `chooseCharter`, as in `serve`. The same attack on a described disk is L197's marked test |

**Verdict**, by somebody who did not write it: as strict. Its faults, timing and demand are the same, and it fails if `chooseCharter` takes a restore on any disk.
It fills in `Config.Restores` itself, so it does not cover how `serve` reads the file. `TestServerTakesARestoreOnlyOnADiskThatWasJustDescribed` runs that.

## Changes for W160 to W176

Judged by somebody who wrote none of them.

| Change | Verdict |
|---|---|
| `TestRevisionOfAResultThatIsGivenUpMustBeReadAgain` asks for heads, where it made a get on behalf of a condition | As strict: that kind of get has gone. It still fails if a result that is given up is not noted |
| The OpenAPI file, against which the tests check answers, let every 503 lack `Retry-After` | That was weaker. It is strict again: only the refusal that asks for a new read may lack it, and that one must |
| `TestUntidyPathIsNotRedirectedToAnotherKey` demands 400 for 404 | As strict |
| The pinned verdict on a receipt has the whole digest, and `TestAudits` demands it of `trace` | Stricter |

## The rehearsal of a restore, after W160

| Test | Change |
|---|---|
| `TestLongRestore` | It demanded an answer to every call after the restore, and failed since W160's fix. Its load takes conditions from writes' answers and from conflicts, which show no value, so a gateway must refuse some. It now allows just those: `ErrReadAgain`, from a gateway, for a revision that the shard had reached before, and at which that gateway had not shown the key since. The load is the same |

**Verdict**, by somebody who did not write it: sound, and as strict as W160's fix allows. The old demand cannot be met by a gateway with that fix. The new one gives up only its recorded cost, which was 91 of 5,071 calls in one run.
The load, the faults and the check before the restore are the same, and the refused writes still go to the check of linearizability. The test fails if a new read does not lift the refusal (tried, with `Shown` doing nothing).
It is a little wider than need be, as it takes the highest revision that any client had seen, and not that gateway's. It does not demand a refusal: other tests do.

## A replica that was stopped before its shard had begun

`TestHeldTxnHoldsUpNoPlainTxn` failed once under the race detector, in its set-up: two replicas did not serve. It stopped the third as soon as the servers were started, and a new shard begins only once its three replicas have met.
It now has a write confirmed first. Its limits and its demand are unchanged.

**Verdict**, by somebody who did not write it: the test was wrong, and the new one is as strict.
`docs/operate/founding.md` says that a shard begins to serve once all three of its servers have started, and the old set-up stopped one without waiting for that; this is the likely cause, but the failure was not reproduced, and its log shows only that one server was suspected and no write succeeded.
The changed test passes 3 of 3 runs, and with H290's `t.leave()` taken out of `decide` it fails 3 of 3, at its own demand (both without the race detector).

## The delete of an absent key, in the lab's model

After a failure, the model stopped taking such a delete's `Index` for the key's newest revision, and `Kept` stopped counting it as a write.

**Verdict**, by somebody who did not write it: the old model was wrong, and the new one was weaker than it need be.
A session remembers a write's decision, but not the clock. So a copy that is sent again gives a later time than that at which it took effect, and a put in between rightly has a lower revision. Nothing is stored, so `Kept` has nothing to seek.
But the change also let pass a put that was *called after* the delete's answer and got a lower revision, and two such deletes by a clock that went back. The old model refused both.

`Check` now demands that no answer gives an earlier time than one that had returned before its call, and that a new revision is above it. That covers gets and conflicts too, which the old model did not.
The model had also missed that one such delete does make a revision: that with the condition that the key has never been written. `TestCheck` has seven more cases for all this.

## The lying supplier beside a lost disk

`TestLongRogues/lying-supplier` wiped a follower while its leader supplied nothing true, and once the shard stayed down. The rogue is now honest until the shard serves again.

**Verdict**, by somebody who did not write it: the old test demanded more than is promised, and the new one gave up more than it had to.
Beside a lost disk the rogue is one of only two closers. If its ledger is the longer, the other cannot sign that base, and a rogue could as well refuse its signature. To let one member close alone would let a rogue do so. The promise names two *honest* members.
But the rogue is now honest towards the stand-in too, which the old test did not allow. With real processes an order cannot be given at the moment when the epoch is certified.

So two scenarios on the simulator's stage have what was given up. In `TestALyingSupplierHoldsUpNoStandInAndNoFill` the rogue lies from that moment on, and the shard must serve, come home, and then serve without the rogue.
`TestALyingSupplierBesideALostDiskCostsARecoverAndNoWrite` plays the old test's faults at their worst. It demands no answer while the rogue holds the shard, and every write after a `recover`.
The original failure was not repeated with real processes. The second scenario repeats the stall that its author described.

## The third design's checker

This section is current. [The port](../one-checker.md) was judged by somebody who wrote neither it nor the store, against both earlier checkers.
Of the 57 promises, all have a verdict but 18, 50 and 51, and 28 and 49, which have lost their meaning. **It was not as strict,** in these ways, all now mended:

| Check | What was weak | Now |
|---|---|---|
| Losses after a `recover` | Any that named a base excused every write of that shard. The old judge excused no confirmed write short of three lost disks | Only a shard that lost all three, and only writes since the copies. `three-old` then lost a write that was on all three copies, until recoveries began at what two members had vouched for |
| Nuisances and withholders | The rogue was called off before the recovery and the reading back. A nuisance used to go on | It goes on to the end. Only its stand-ins' filling waits until it is called off |
| Row 26 | No receipt was held against its value any more, but for the size | Every receipt must have the salted digest of the value |
| Row 19 | An invented value at a true revision broke only row 3, as in the old judge | It breaks row 19 too |
| Plants | None for a repeat, none after a `recover`, and the lost write was on a key made up for it | Four, in a real key's record, with the setbacks in force |
| Dropped scenarios | Two liars at once, two flooders, lies beside a move, a drain, a cut or a crash, `audit` and `trace` | Back. The second liar is `mutate`, as `bad-checkpoint` now needs the lead |

**`false-full` beside a wipe.** The split is sound. Row 21 is about one rogue, it takes two members with their disks to close an epoch, and the threat model lists this stall.
But the new half ended with the rogue giving up, so nothing showed that the firms have a way out. `renege-and-wipe` demands one, with no loss, and found [H660](../bugs/bug-h660-no-recover-beside-a-rogue.md).
`false-full-and-wipe` itself reaches the stall only by chance: a trial of the same faults did not.

**`twin-with-lazy-witness`.** The script was wrong: in the failed run only the accomplice's log has the proof, and what no honest node sees cannot be proven. The old `twin` showed its second seal to a client.
The new one shows it once, to the honest follower, and was proven at every gateway in 0.9 and 2.1 s. A second seal that only a client sees is sampled, and is not tested.
**One demand is less.** The accomplice never learns of that proof, so the exposed liar kept its seat, which two rogues can always arrange. The firms now evict it, and the seats must then be filled.
`colluders` is new, and stricter than any old plot: two rogues have a false value accepted beside a stand-in, the judge must find it, and an audit of that receipt must expose both.

**`surge`.** With 91% answered it was no overload: 1,024 callers that wait got a half to a fifth of what the union carries with longer queues. Offers now stay at three times the answers, and a run with over half answered counts as not played.
**The store then failed it, in both runs,** on a machine with a load of over 100:

| Offered a second | Answered | Refused | In doubt | Normal again after |
|--:|--:|--:|--:|--:|
| 4,104 | 34,225 | 15,168 | 32,696 | 13 s |
| 7,076 | 52,860 | 24,408 | 64,263 | 19 s |

In a sample of the second run's doubts, 127 of 153 were the caller's own time-out of 13 s, and the rest the gateway's of 10 s. So the queue is probably before the gateway's client, where nothing is shed,
unless the checker itself was starved. That is open.

**Still not checked from outside:** spot checks, real power cuts, full disks, wrong clocks, imports with `--since`, and the values in an export that is taken under load.

## Later changes to the third design's tests

This section is current. The verdicts are by somebody who wrote neither the store nor those changes.

| Change | Verdict | Now |
|---|---|---|
| The scenarios' `advice` polls for 15 s, where it asked once after 4 s | The fault was mended in the store (L644), which delays advice on purpose. Taking the first advice still catches a wrong one, and tests that demand none got stricter. But only one seed needed over 7 s | Advice after 7 s fails, but for the scattered copies |
| The audit of a server with no ledger takes one that is no candidate | The old test was wrong, since a stand-in has a ledger. As strict | Kept |
| The trace leaves out repeats | The old test was wrong: the failed run lists true copies. But the new one let any row pass as a repeat | A copy must match an earlier write, and have no revision |
| `closing-fork` and `no-quorum-round` quarrel only while they lead | Both failed because the rogue never struck. The lies, the judge and its limits are unchanged. As strict | Kept |
| The hoards test waits for the strike | Sound, and all 8 s now follow the strike. But it waited two minutes | 30 s, as for other rogues |
| `endless-ledger` quarrels, and feigns no stop | The old rogue could miss its chance. **The new attack is narrower:** one neighbour's shards at a time. Servers peaked at 87 of 512 MiB in one run, so it says little of a bound for the whole server | Not restored (K43). In two later runs it supplied entries in 24 and 27 shards, and servers peaked at 148 MiB. A rogue that also feigned a stop everywhere reached only 4 and 21 |
| The judge `admitted` is gone | Stricter. Its only user, `invented-snapshot`, must now be convicted at every gateway in 5 s, where an admission at one in 30 s would do. A liar that signs nothing more (A400) is not played | Kept |
| `twin-with-lazy-witness` | The verdict above stands, by a reading of the script. The proof is demanded before the eviction, and no rule unseats a liar without a second member | Kept |

The reviewer also changed the trace test in two ways, **which nobody else has judged.** A copy of the delete of an absent key has the same outcome as its original, and now counts as a copy.
And the test failed under the race detector because a home server's audit was `Released`, which is true of one that started late and filled from a checkpoint. In both failed runs its disk lacked only entry 1.
That is now allowed for at most one server, and only if it was so before the traced writes. The trace itself must still begin at the first entry.
A third failure is **not mended**: with two runs of the package on four cores, a server supplied no excerpt in twice its patience of 5 s, and the audit gave `none`.

The two allowances in the witness's trace test were judged apart from their author, and stand. A home server that began as a stand-in never had entry 1, and a delete that is sent twice is in the ledger twice.

The two tests of colluders beside a stand-in are as strict as before, by a reading with no run: their set-up now waits for the spare servers to have no ledger and fails if they keep one, and no assertion or deadline has changed.
The inferred cause fits but is not proven: `wantsRecords` makes a seated server fill if its copy has run any entry, and in the failed run s3 was killed only 1.5 s after the start and s4 ended with 22 MB of batches, like the home servers, but the servers' logs do not say who sat in the first epoch.
A stand-in also fills once `isWanted` is set (by a stall or `needsFill`, for example), which the wait does not prevent, so look there if the failure returns.

**The store's model after A402,** judged by somebody who wrote neither. The change was due: the old model demanded the very truncation that was the bug, and the new one still demands one exact floor.
But it asked the copy under test which checkpoints are named, in the product's own words, and so would have shared a fault in that answer. It now works them out from its own list of settled entries.
With A402's mend taken out, it then failed within eight cases, in three runs of three.

## Tests that a busy machine failed

This section is current. These changes are judged below.

| Test | What was wrong with it, and how we know | Now |
|---|---|---|
| `TestAnExportIsAsOfItsReceipt…` | It compared with the records at the first receipt, but an export takes a fresh one if a page fails for 5 s. With its process paused again and again, one run had 381 later keys | It compares with the records at the last receipt, and a server is lost after each receipt. The export of the changes must have whole histories too |
| `TestToolsNginxRepeatsNoWrite` | It broke the guide's rule that nginx waits longer than the gateways: 15 s against their 60 s. On starved processors nginx gave a true 504 where 200 was due | nginx waits 5 s longer than the gateways, as in the guide. The cases and their demands are the same |
| `TestToolsFindFiguresForEveryPanel` | Scraping every 250 ms also cut the guide's scrape time-out to that, though a gateway may wait a second for a slow server. On starved processors a plain gauge had no figure for a minute | Every 2 s. Every panel must still have a figure within a minute |
| `TestLongMigrate` | Its set-up made 1,100 writes in turn, so it demanded 109 ms for each of the old release. On starved processors that step ran out of its two minutes | The same versions, 16 at a time. The limit and the comparison are the same |
| `TestAnExportIsAsOfItsRevision…` | It wrote 200 keys before every page, and a page now ends after 8 ms. Under the race detector it was still writing and asking for pages after 94 s | It writes before the first eight. Pages of 512 keys gave it about four rounds. Its demands are the same |
| `blackbox`, promise 26 | It knew only the receipts of single calls, and a put with `prev_kv` now has a transaction's. There the put's salt comes before the previous value's, and the verifier names the client before the servers | It looks for the salt in both places, and for the signers after the word Servers. The receipt must still name the value, and have three firms' signatures |

The simulator's firms no longer seat an absent server in a `recover` (H404), and discard a frozen copy whose records the ledger lacks even if their receipt is forgotten (C403).

## Direct reads

This section is current. These changes are judged below. Neither followed a failure.

- `checkClock`, in package history, demanded that no call on a key gives a lower clock than an earlier one. A direct get gives only a revision at which it was true, and is now exempt.
  It must still be at or above the key's last write, and every later write and ordered get is held to it.
- The scripted servers of package session's tests know only the ordered path, so those tests' gets are marked `Ordered`. Package scenariotest has the direct ones.

## A verdict on the changes for a busy machine and for direct reads

This section is current. It is by somebody who made none of them.

| Change | Verdict |
|---|---|
| The export, first | Due, and since overtaken: an export is now of one revision, and the test again compares with the records from before it began |
| The export, eight rounds | Due, and as strict. It had two or three rounds in three runs, so the bound seldom counts. A much faster machine could need only one page, and so have no writes between two |
| nginx | Due, and as strict. No case waits for that time-out: a gateway that dies closes its connection |
| Prometheus | Due, and as strict. It has fewer scrapes in which to find each figure |
| `TestLongMigrate` | Due, and as strict. There are still 1,100 versions, and their order is compared with the old release's own |
| `blackbox`, promise 26 | Due, and as strict but for a put of the value that the key already has |
| The simulator's firms and an absent server | Due: no product can seat a server that is off. But they now give up that server's disk where `status` would wait for it. They never used the product's advice, and [that hid bugs](../bugs/bug-l1002-l1004-advice-that-loses-writes.md) |
| Their discarding | Due. They still discard only a copy that the product calls frozen, and that the oracle finds off the ledger |
| `checkClock` | Due, but it left nothing to show that a direct get is true at its revision, beside a write that is under way. `checkRevisions` now demands that of every get, in the simulator too. The fixture of `TestCheck` gave such a get the write's own revision, and now gives a true one |
| Ordered gets in package session | Due, but the usual get lost its tests of time-outs and of closing. `TestDirectReadsThatNobodyAnswersEndOnceAndInTime` has them again |

## A verdict on the changes for reading at a revision

This section is current. It is by somebody who made none of them, from a reading of each change.

| Change | Verdict |
|---|---|
| The fixture of `TestCheck` | Due, and as strict. It touches one case, which must pass, and whose get claimed the old value at the new write's revision. That claim is now refused in a test of its own |
| `TestWatches` waits at each door (97049b87) | Due, as members drop a value at different moments. But it was weaker than it need be: with HEAD a short range passed if a 410 followed, and the watch with `after=0` was dropped. The answers before a 410 are now checked, and that watch is back |
| `TestOneMemberCannotLeaveOutAKey` | As strict: the same short page, and every second signer, in the new format |
| `TestAnExportIsAsOfItsRevision…` | As strict, and stricter on the changes' histories. Writes and the leader's loss still come after the revision is fixed and before the first page |
| `TestAListingIsInOrderAcrossShards` | As strict. A listing now begins after a key, and a case still lies on that boundary |
| `TestAnExportNamesNoKey…` | As strict on exports. A query names no reader now, so there is no other client's scope to ask for. But nothing showed that the page which is denied to one client is given to the other. That is back |
| `TestAPageWhoseValuesHaveExpired…` | As strict, with a narrower error. It reads by `GetAt`, where a short page is a missing record and fails. It no longer calls `Page` itself |

## A verdict on the colluders' forged vouches

This section is current. It is by somebody who wrote neither the store nor the change (ab1784c5).

**Due, and as strict.** The helper behind `collude` gave the second member results but no checkpoint if that member had not run the entry, so its forged receipt was not genuine and tested nothing.
With that state forced, the old helper failed at once ("a seal's signature is wrong"), and with the new one both of `collude`'s tests passed three times of three.
Where the first two members had run the entry, it signs what it did before. The lie, the deadlines and the demand that just those two are exposed are unchanged.

## Two changes to the simulator

This section is current. The verdicts are by somebody who made neither change.

The simulator took a shard in epoch 0 for one with three full members, and so forgot a lost disk while a proposal that seated it was waiting for the council.
It then kept a second member away, and demanded service, which is not promised (seeds 3983 and 5082). Such a shard now counts as short.

| Change | Verdict |
|---|---|
| `isShort` in epoch 0 (36446c0c) | Due. Replayed without it, both seeds end with one member lost and a second kept away. No demand is less, **but the storms are narrower:** while a shard is in epoch 0, a hurt disk is no longer followed by another server's, or by a last fault. The two seeds now pass because their faults differ, and not because the store does |
| A failed discard extends no deadline (cfcec224) | Due, and stricter. Each failure used to renew the time to serve, so seed 489 did not end. It also excused the copy as discarded, which it was not. That seed now passes |

`rehearse migrate` failed once because it imported before its gateway had learnt of the amendment, and the gateway rightly refused. It now waits for that. It is [judged below](#the-changes-since-cc6e866f).

## `lying-supplier`, and the model of truncation

Both changes are [judged below](#the-changes-since-cc6e866f).

`blackbox -only lying-supplier` wiped a member while the rogue was already lying, and demanded service. If only the rogue had the last entry, it was one of just two closers, and to spoil that entry is to refuse to close.
That is [a limit of the design](../two-whole-checks.md#lying-supplier). The scenario now has the wiped member replaced first, and makes all the same demands while it fills from the liar.
`lying-supplier-and-wipe` keeps the old order. It demands right answers throughout, and service once the lies end.

`TestCopyAgainstModel` predicts exactly where a copy truncates. It was given [the new rule](../bugs/bug-a1241-a1242-false-admissions-of-loss.md) that a checkpoint is passed over while entries that were set aside bypass it, and is as exact as before.

## The changes since cc6e866f

These were judged apart from their authors. Where a verdict names a rule that was taken out, the test was run without it.

| Change | Verdict |
|---|---|
| `lying-supplier` is split in two | Due: a rogue beside a wiped member is one of two closers, and no service is promised then. Both pass. Each promised demand is kept. The stand-in now fetches the base before the lies begin, so only the returning server's fetch of it is lied to while service is demanded |
| `TestCopyAgainstModel` passes over a bypassed checkpoint | Due, and as exact. But it seldom draws the case: without the rule it failed in 1 run of 8. `TestALeaderAnswersForEntriesThatItHasSetAside` is what holds the rule, and fails without it |
| `rehearse migrate` waits for the importer's gateway | Due, and as strict, by a reading. Nothing promises that a gateway knows an amendment at once. The import is still tried only once |
| H805's seed gives way to `TestAFollowerWhoseClockIsAheadTakesNoSuchTimeFromARogue` | Due, and stricter. The old test demanded that the bug show. Without `isAheadOfOthers` the new one fails on both seeds, as the shard stays stopped |
| `TestAdviceThatASlowSupplyHasOvertakenIsRefused` gets its lossy advice by naming x as gone | Due, since the mend ends the advice that it used. As strict: it fails on both seeds if `CheckRecoveries` does not compare the base |
| `TestWhoeverLiesToAReaderIsNotBelievedAndIsProvenGuilty` takes only lies that can be proven | As strict. It plays the same three, and leaves out only the new `short-claims`, whose claims are true |
| `TestStatusFollowsAFirmThatLeavesAndReturns` founds at the newest rules | As strict. It still allows no warning, and another test demands the new one |
| `TestAServerRunsOnOneProcessorOnlyWhileThatIsEnough` is stirred after two ticks, not one | Due: that is the new rule, and the first tick is now pinned too |
| A successor's scene may expect one frozen copy | As strict. The earlier scenes expect none |
| `TestAnExcessOfPaymentsIsRefusedBeforeItBegins` shares its body with a new test | The same payments, load and limits |
| `rehearse upgrade` builds an earlier commit | Stricter than a build tag on the present source |
| The plants `answer-pending` and `stand-in-tail` | The same faults, at the lines to which their code has moved |
| blackbox's watcher by etcd's API asks for progress when it opens | Due: a stint was seldom as long as the five seconds between notices. Its limit of a minute stands, and each reply to the request is judged as a batch, which is stricter. But nothing then tested the notices that come unasked, so the gateway's test of watches now waits for one |

The gateway's test of STM transfers now opens its accounts in one transaction. On a crowded machine a transfer first read at a revision before another shard's put, and the test could not parse the absent balance.
A read was that early in 6 of 1,811 tries, and each was true at its revision. The transfers and their checks are unchanged.

That change (2231b7b5) was judged apart from its author: **it was not due, and is less strict.** The old test is a valid program for etcd, the guide said that STM works unchanged, and the clocks were true.
It had found [W1202](bug-w1202-late-pings-set-clocks-back.md). The new one cannot, since its opening moves every account's shard to one revision.
`TestAReadFollowsAPutOnAnotherShardThoughPingsAreLate` now makes the dropped demand in the simulator, with pings that are 70 ms late, and fails on both seeds without the mend.
The three puts were not put back, because a ping that is over 80 ms late would still fail them. That remainder, W1420, has since been mended.

## Three faults of the simulator

The seeds are those of 58aba20a.

| Seeds | What was wrong | Now |
|---|---|---|
| 6105, 16907 | The oracle crashed on an entry whose shard a rogue had garbled | It passes over an entry of no shard |
| 1143, 14582 | It took a server away for good, and demanded service, just as an epoch with a lost disk was certified. That leaves one closer | In that case alone the server returns after a second |
| 13034 | Its firms kept to a `recover` that a later receipt had overtaken, which no server carries out | They sign again, as `status` would advise |

These were judged apart from their author. **All three are due, and drop no promised demand.** Each seed fails at 58aba20a, and passes with only the simulator changed.
In 1143 and 14582 the stopped shard had one member lost and another away. The server returned early in none of 15 other healings without one. In 13034 the second `recover` keeps one more entry.
The second mend is narrower than its cause, which is that the storm forgets a hurt disk before an epoch that names it is certified. In 14582 that was 1.5 s before the healing. A lasting cut can therefore still raise the same false alarm.

## Scenarios that switch the rules

Since 89b43e2f the lab founds a union at the newest rules. So `blackbox`'s `firms`, `relapse`, `storm-amendments` and `pay-storm-amendments` ended at their amendment to those, which was rightly refused.
They now found their unions at the first rules, as they used to. Their scripts, loads and limits are unchanged. A second reader found it due, and as strict.

## Two plants that had lost their effect

`seal-with-nonce` and `seal-says-synced` alter a ping. Since e322fb67 a copy of it is sent, which was made before their line, so no seed noticed them. They now alter it before it is copied. Their code, seeds and demands are unchanged.
That was judged apart from its author: it was due, and is as strict. All three forms of the ping carry the planted seal, and seed 641 notices each plant and passes without it. Nobody else has judged this change yet.

## An empty base that the simulator's firms gave to a stand-in

In seed 70299 a shard lost all its records, and never served again. The simulator's firms had named an empty base, and put first a server that held a stand-in's ledger. The guide forbids that, and `status` avoids it.
They now put first a server that has no ledger, if there is one. The seed, the storm and the demands are unchanged.

That was judged apart from its author: the test was wrong, and is as strict. The seed fails without the change, and its first server then holds entry 2 above a gap, and has not diverged.
With the change the firms sign the same base for the same three servers at the same times, in another order. If every server has a ledger, the run still fails.
It hides no hang of the product: after the same slip in a script, `status` advised a second `recover`, and the shard served. The commands do not refuse the slip, which costs an amendment and no write.

## A slow disk whose rows now share a read

Since cced6810, neighbouring rows are read with one call, and a longer read may take longer before it counts as slow. So `TestASlowDiskIsNoticedAndReadOnSeveralGoroutines` now spaces its rows out, and makes a read last 60 µs and not 30.

That was judged apart from its author: **it is due, and its demands are as strict.** Without the spacing there are too few reads to notice anything. The test still fails if slow reads are not noted, or if a goroutine skips a key.
The 60 µs are more than was needed: the limit for these rows rose by some 20 ns, and the test still passes with 30. But a sleep overshoots, so neither form pins that limit.

## Row 11's tenth, moved to `truncation`

A new demand, of at most a tenth of growth, failed in `steady` on too few cores and [moved to a scenario of its own](../promises-without-a-row.md). That was judged apart from its author: **the whole is stricter than at 05762c7a, and nothing was lost.**
The script, union, load and limit of `steady` are as they were there. It allowed a half then too, though the row said "flat". The tenth is demanded only at 200 calls a second, so nothing shows that it holds at 3,000.

## A cut beside a lost disk

Seed 16252 was the one failure in 20,000. As the storm ended, the simulator cut one member off for good. A moment later the council certified an epoch that had been signed earlier, and whose leader's disk was by then old.
That left one member with its disk and its links, and service is promised only with two. A server that is switched off already returned in that case. A cut now ends too, on the same condition.

That was judged apart from its author: **the test was wrong, and is as strict wherever service is promised.** With the old code, s4 is cut off at 40.0010 s, and 0.3 ms later an epoch is certified with s4 and a process of s1 that is lost.
The cut ends only if its server sits beside a lost member a second after the storm. The 20 s still count from the storm's end, and the seed now serves in 1.9 s.

## The receipt that shows a value

`TestVerdicts` demanded that a put's receipt under rules 1 shows which value was put. A2070 proved that it does not. The same words are now demanded of a receipt under rules 4, and the old receipt must say less.
## One more item under rules 4

`TestIdempotencyKeysLastTheirTimeAndThenLeaveNothing` counts the items that are left in the state. Rules 4 add [the horizon](../what-has-expired.md), so under those it demands exactly one more.

## One disk that made a shard whole

`TestAnyOneDiskGivesASuccessorEveryWriteAfterAPowerCut` and `TestASuccessorThatMayLackAnEpochIsNotCalledWhole` demanded that one member's disk ends the warning of `charter succeed`. That is [L2025](../bugs/bug-l2025-one-stale-disk.md): such a disk looks the same if the shard went on without it.
The first still demands every write of any one disk, and now demands no warning of any two. The second demands the warning until two members of the newest epoch have shown their disks, and none after that.

## Memos under rules 4

Both tests demand what they did under rules 1 to 3.

- `TestIdempotencyKeysLastTheirTimeAndThenLeaveNothing` leapt a day, which under rules 4 [ages no memo](../bugs/bug-l2008-slow-clock-after-an-outage.md). There it now goes in steps of 30 s, to ten minutes more.
- `TestARepeatIsNotDeniedForTheKeyThatItHasCreated` demanded a denial for a repeat by a client with no right. That is [W2011](../bugs/bug-w2011-rights-before-the-memo.md). Under rules 4 it demands the first outcome, and still a denial for another idempotency key.

## Four tests that demanded harm

`TestWhatAResumedMachineTakesToGiveAStaleRead`, `TestWhatAMistakenRecoverTakesToGiveAStaleRead`, `TestWhatAnAbandonedRecoverTakesToLoseAWrite`, `TestWhatAVersionTakesToRepeat` passed only if L48, W33, L197 and W185 did their harm.
Each still demands no harm when any one part is left out. The case with every part now demands none either, in a test that is marked as expected to fail.

## A disk with neither vouches nor the base

`TestASecondSuccessorKeepsWhatTheFirstWasGiven` took for granted that the first two seats hold the first successor's base, and asked nothing of the third once its vouches were removed. In seed 6 the second seat lacks it too.
It now demands the write of every disk that holds that base, and that `adopt` refuses any other which would lose it. That took a [change to `adopt`](../bugs/bug-l2020-a-successor-that-never-served.md).

## Verdicts on the changes since 13fd760d

These are model-labelled, by a reader that wrote none of the changes.

- `TestCallsOnOneKeyWaitForATransaction`: rightly changed, and stricter. It demanded that a get takes a key that was never free, which is K6. It now demands that such a read is marked as not free, and that the read after the last commit is free.
- `TestAStepThatIsSentAgainSettlesNoKeyThatOthersHold`: as strict. It reads the settled mark from the result, since `Freshness` is gone, and also demands under all rules that the key is not shown as free.
- The plant `fresh-wait`: as strict. It falsifies the same condition, which has moved to `internal/session/locks.go`.
- `checkSerialOrder` in the black-box checker: stricter. A get must now precede every version that it missed, adds included.
- `TestVerdicts`: rightly changed. A2070 disproves what it demanded of a receipt under rules 1. The same words are demanded under rules 4, and the older receipt must say less and still match no wrong value.
- `TestOneCouncillorCannotChooseTheTimeOfABlock`: as strict. Its rogue moved to a shared file; the forgery, the three forged blocks and the check of their times are the same.
- `TestAnyOneDiskGivesASuccessorEveryWriteAfterAPowerCut`: rightly changed. Any one disk must still give every write. Calling the shard whole from one disk was L2025, and is now demanded of each pair.
- `TestASuccessorThatMayLackAnEpochIsNotCalledWhole`: rightly changed. It demands the warning in one more case (L2025), and still demands that enough disks end it.
- The model of memos in `reference/model_test.go`: rightly changed, and stricter. It took two different conditions for one request, as W2205 did, and now tells them apart.
- `TestARepeatIsNotDeniedForTheKeyThatItHasCreated` (scenario): rightly changed. It demands less at rules 1, exactly "unknown" in place of a denial, since those rules cannot tell a collision from a repeat (W1222). The denial is demanded at rules 3, and the balance must show that neither attempt paid.
- `TestARepeatIsNotDeniedForTheKeyThatItHasCreated` (`reference`): rightly changed. Rules 1 to 3 demand what they did. Rules 4 demand the first outcome (W2011), and a new case demands a denial for another idempotency key.
- `TestIdempotencyKeysLastTheirTimeAndThenLeaveNothing`: as strict. Rules 1 to 3 are unchanged. The new case for rules 4 demands a life ten minutes longer, reached in steps since a leap ages no memo (L2008), and an exact count with one more item, the horizon.
- `giveRecords` in `internal/store/framing_test.go`: stricter. A fill that has not ended after 100 replies now fails, where it was passed over.
- `TestWhatAResumedMachineTakesToGiveAStaleRead`: rightly changed. The script and each case with a part left out are the same. The case with all parts now demands no harm, in a test marked as expected to fail (L48).
- `TestWhatAMistakenRecoverTakesToGiveAStaleRead`: rightly changed, in the same way (W33).
- `TestWhatAnAbandonedRecoverTakesToLoseAWrite`: rightly changed, in the same way (L197).
- `TestWhatAVersionTakesToRepeat`: rightly changed, in the same way (W185).
- `TestASecondSuccessorKeepsWhatTheFirstWasGiven`: rightly changed; it is new since 13fd760d. For a disk with neither vouches nor the first base it now accepts a refusal by `adopt`, where it demanded the write of the first two seats. It now covers the third seat too, and no disk may lose the write silently.
- `TestLongAmendmentsLeaveACharterThatCanBeRead`: moved to `charter`, and asks `CheckRoom` in place of `CheckAmendment`. It also demands the file's size, a second shape of rules, and room for a key and a recovery.
- `TestAWholeNewCouncilTakesOverAndCertifiesEveryEpochAgain` and `TestTheKeysOfRetiredCouncillorsHaltNobody`: the four new keys now get new addresses, since the council refuses them at the old ones (H2064).
- `TestDamageInsideTheOpenHeightIsNotTakenForATornTail`: it now has a signer, and demands that no vote follows the damage, where it demanded that of `mendWAL` alone. It has seven more cases.
- `TestAFalseClaimOnAnInventedLedgerIsProven`, which was marked as expected to fail: the rogue now vouches once more after its claim, since an earlier vouch for a rival ledger could frame an honest server (K11). It has four more inventions, and a second test demands a challenge if the rogue signs nothing more.
- `TestDamageInTheLogIsNotATornTail`: a last file that is cut short must now be refused as damaged, where it had to pass as torn (L2210). It also cuts every batch, and removes the newest file.
- `TestAShardBeginsEmptyBesideAStandInsLedger`, `TestWhatAMistakenRecoverTakesToGiveAStaleRead`, `TestAShardWhoseServersAreAllGoneBeginsEmptyOnOthers` and `TestTheTransactionsThatARecoverTearsAreListed`: their unions are founded with a short lease, since their old members never answer, and the `recover` now waits it out (W33). No limit has changed.
- `TestWhatAnAbandonedRecoverTakesToLoseAWrite`: it reads after 5 s in place of 1 s, so that a `recover` which waits 3 s would have had its effect.
- `TestAShardInDoubtDoesNotCommitByWhatWasLost`: the shards now pass through a second stage before one aborts (L2004). It offers the lost commit in both.
- `TestAWatchThatCannotBeginEndsNoOther`: its shard now serves, since with none a watch must wait (H2401).
- `TestEachLibraryHearsThatAWatchIsDenied`: Node's new watch must be refused and its stream ended, where it was created and cancelled (W2521).
- `TestAWatchFromAPutsRevisionHasEveryLaterWrite`: all three clocks of the shard are slow, since one no longer sets it back. So they are in `TestSTMMissesNoWriteBesideSlowClocks`, which was marked.
- `TestPythonIsNotToldLateThatAWatchIsCreated`: it no longer waits between the two requests (W2400).
- `TestSeedsKeepEveryPromise`: its operator now also discards a frozen copy that has vouched for a write which a `recover` with a base gave up. Such a copy used to drop that write with no word.
- `TestLongAFillFromADrainedServerDoesNotCrawl`: it lengthens `retention` before the kill. It had passed only if no checkpoint fell between that and the wipe, and failed for two seeds of ten. Its limits are the same, and all ten pass.
- `TestSeedsKeepEveryPromise`: its operator also discards a frozen copy whose own epoch's base has a write that a `recover` gave up. Servers keep those on purpose, and seed 10679 waited for one to thaw.
- Five marked tests of gateways. `TestAPageCostsLittleBehindDeletedKeys` demanded one mend of K26, and two tests now demand the whole listing. `TestNodesGetTakesNoLock` read a counter, and its successor reads the frames. `TestPythonsOtherWatchesOutlastOneThatIsDenied` now denies a running watch, and no longer a new one. `TestToolsNginxPassesOnEveryKey` gives its keys as the commands do. `TestBusyNamelessConnectionsLeaveRoomForALargeCall` is gone, as H300's rest has no fix.
- `TestAWatchThatCannotBeginEndsNoOther`: Node's watch must now be refused too, where its stream was broken (H2723).
- `TestATrueRecordFromAFalseLedgerIsProven`, `TestACopyThatHasRunIntoAMalformedRecordFillsAgain`: no longer marked. The first has a rogue of the lab, and demands a proof where suspicion would do. The second has twelve cases, where it had one.
- `TestAStandInThatIsCutOffShowsNoOutsiderTheLedger`: it runs under rules 4. Its twin for earlier rules stays marked (L564).
- The check from outside, promise 24: after a restore it lets a key's version leap once, as rules 4 have it (W185), and holds every other answer to that leap. `TestAVersionLeapsOnlyOnceAndAfterARestore` shows what it still catches.
- `TestWritesWaitWhileAllClocksMakeUpForBeingSetBack` went with the refusal that it demanded (H2941). `TestRevisionsKeepTheirOrderOnceMostClocksAreSetBack` is marked in its place.
- Tests that need one shard behind another (`slowClock`, `misleadOneShard`) now also falsify the pings to its members, since wrong clocks no longer do that. `TestAddsKeepTheirRealOrderBesideASlowClock` keeps only its wrong clocks, and is no longer marked.
- `TestDeniedWritesLeaveNoMoreThanTheQuota` became `TestFutileWritesLeaveOnlySoMuch`: the bound is now 256 sessions for each client, with or without a quota, so it floods with 300 and not 100. It also demands that a delete passes.
- `TestAPrefixIsListedBehindMoreDeletedKeysThanThereIsTimeFor`: it stops a page after the tenth deleted key, and not the sixtieth. One round could leap that, so the redirect that it demands came only on a slow machine.
- `TestAnAbandonedRecoverLosesNoWriteUnderEarlierRules`, which was marked: it waits two minutes in place of five seconds, and then reads the write back. Before rules 4, scenes that follow the advice now sign the second `recover` that it prints after an eviction (L197).
- `TestSequencesOfDisastersLoseOnlyWhatNoDiskHolds`: a member that dies early gets 3 s in place of 2 to sync its last receipt, which takes a tick and a sync of a second each. That leaves out L641, which has its own marked test. The members are read after that wait, since one run took a stand-in for full. A machine that is gone but not yet evicted no longer counts among the five that must be left.
- `TestSeedsKeepEveryPromise`: when its firms sign a base beside a member whose disk has gone back unseen, they now restart that member on a backup of its disk. Servers no longer overrun a member that says it has more (L2740), and the commands refuse such a `recover`. No limit has changed.
- `TestPaymentsGoOnWhileAChangedCouncilLacksItsQuorum`, which is marked: it is now expected to fail with a refusal, in place of an unknown outcome. Its demands are the same (H2062).

## A second review of the changes since 13fd760d

These are the verdicts of an independent, model-run review, through 924a7629. It went commit by commit, so it covers tests that were added and then changed. In the list above, the lines from `TestLongAmendmentsLeaveACharterThatCanBeRead` on are their authors' own.

**Weaker, and put back.** Only the first shows a bug.

| Test | What had happened | Now |
|---|---|---|
| `TestBusyNamelessConnectionsLeaveRoomForALargeCall` | Deleted as having no fix. The argument shows that no caller can be favoured, and not that calls cannot wait their turn | Marked again (H300) |
| `TestNothingIsAdvisedIfAnErasBaseIsTheLastReceiptOfTheOneBefore` | Replaced by a unit test, which reads neither the advice nor the data | Both run |
| `TestAnAbandonedRecoverLosesNoWrite` | Its rogue came to lie only while the others were cut off | It lies in both cases |
| `TestShortPaymentsDoNotStarveTheCreditThatTheyLack` | Its 32 payers who keep trying gave way to a steady stream | The old load is `TestPayersWhoKeepTryingDelayACreditLittle` |

**Judged by a run.**

- The simulator's two excuses for frozen copies: rightly added. Each needs a write on that disk which the ledger lacks. With a plant that freezes copies without one, 3 of 60 seeds still fail, and none without it. The excuses are a little wider than the servers' rule, as they count a vouch of any epoch.
- `TestLongAFillFromADrainedServerDoesNotCrawl`: the test was wrong. Its old form fails one seed of ten. With the old `retention` all ten pass, within the same limit, once the drained server may be sent the ledger.
- The bound of 18 steps for each shard: sound, but loose. It follows from the design, and the two tests that use it were first committed so. They take 9.7 and 16.2, where the bug took 30. The bound of 2 in the ordinary case is what pins linear growth.
- `TestAShortfallIsCheckedBesideATransactionThatIsStuck`: as strict, since no read at a revision is now answered. Its old form still passes.
- `TestSequencesOfDisastersLoseOnlyWhatNoDiskHolds`: the wait of 3 s keeps it clear of L641, which is an open loss with its own marked test. Its usual seeds also pass with 2 s. The wait should go when L641 is mended.

**Judged by reading: they demand less, for a reason that is recorded.**

- `TestAProposersWrongClockRepeatsNoRevision` and `TestNoRevisionComesAgainThoughEveryClockHasGoneBack` now demand a refusal where a put was served. That is [a fix's cost](the-unions-time.md), and H2016. Revisions are judged as strictly.
- `TestPythonsOtherWatchesOutlastOneThatIsDenied` lost its mark by taking another case. The first case is not mended: a new watch that is refused still ends the others. The library can hear no other true answer, and the manual says so.
- `TestToolsNginxPassesOnEveryKey`: nginx still refuses a zero byte in a path. The test demands that the refusal names `?key=`, and that the key then works.
- `TestAFalseClaimOnAnInventedLedgerIsProven` needs a later vouch, lest an honest server be framed. `TestFutileWritesLeaveOnlySoMuch` has a higher bound, which now holds without a quota.
- The simulator's firms mark an old disk, and scenes sign a second advised `recover`. Both follow waits that mend losses (L2740, L197). A disk is marked only if the oracle knows it to be lost.
- The check from outside lets a version leap once, only in a restored shard and after the signing.
- `TestAnAuditorTrustsFewLines` allows 10,500 lines, where it allowed 9,200. That is a cost of rules 4.

`TestLongARogueCouncillorStopsNobody` plays half as long, with one more kind of lie.

**Judged by reading: rightly changed, and as strict or stricter.** All the others in the list above; the tests that moved when they lost their marks; the plants; `TestAServerStuttersOnlyBesideFirmsThatDoNot`, which demanded H1287; and the running of even seeds under rules 4.
- `TestMembersThatAreFillingDoNotEndAHistory`: its link with a far index is now denied at once (H2724). It gives a true link, whose index is raised on the way to each member, and demands the same refusal.
- `payAndExpire`, which sets up three tests of late repeats: its members now give no old value from a history. A repeat asks there since the second fix of H621, and a member may have an expired value for a while. No assertion has changed.

**A third independent, model-run review** read the changes from 2be0250b to 007fadff.

- A new file had taken the name of one with seven tests of proofs. They are back, unchanged, and pass.
- `TestWritesWaitWhileAllClocksMakeUpForBeingSetBack` went with a fix that was undone. Its successor is expected to fail, and so demands less.
- `TestNoRevisionComesAgainThoughEveryClockHasGoneBack` and `TestAProposersWrongClockRepeatsNoRevision` no longer expect that fix's refusal. Their checks of revisions stand.
- The others are as strict.

**By its author.** The scenes of package `backup` wait for their shard to be at home, since a stall of the disk once moved a seat first. `TestOneServersAbsenceHandsNoShardToFastClocks` has gained an amendment. No assertion changed.

**By its author.** The marked `TestAForkOfOlderSealsIsProven` and `TestALeaderThatIgnoresAClientLeavesEvidence` gave way to tests of why [K12](../bugs/bug-k12-fork-of-seals.md) and [K13](../bugs/bug-k13-censor-leaves-no-evidence.md) have no fix.
`TestAFloodOfDoubtsHoldsUpNothingAndShowsNoHiddenRecord` expects three findings in place of three flags.

**By its author.** The two tests of H1762 called methods that [are gone](../overload-is-demand.md). They now play the same pauses on a queue, and demand that no call is refused. The entrance's tests call `Came` and `Sheds` in place of `Admit`, with no assertion changed.
**With the fixes of H2015 and L3120.** `TestTwoCopiesOfAnImportsDeleteLeaveRoomForTheNextPut` plays a second copy by hand, whose mark now names its series. `TestATagIsReadWhileAnotherShardIsStopped` lost its mark and was rewritten, with a twin for earlier rules. `TestNoStateFramesOrFailsTheServerThatFillsFromIt` tries more claims.

**The union's time, by its author.** `TestARepeatAppliesOnceThoughAMembersClockWasADayBehind` waits for the shard's leap, and not for the slow member's replacement, which no longer happens.
`TestARepeatAppliesOnceThoughTwoClocksWereADayBehind` starts the other firms before the repeat, since three of seven no longer make a leap. Both still demand one payment.
Of two tests that were marked, L3002's now demands the refusal and one payment, and H2016's client makes a put before it pays.
**Restores, by their author.**

- `TestTheServerThatHoldsANamedBaseDoesNotOutrunIt` demanded that an era begin beside a better disk. `TestABetterDiskOvertakesARestoreThatIsSigned` replaces it, and demands that disk's write, also if the signed epoch reaches the council late.
- The rogue of `boast` lies to clients, as it did, and not to the servers that now ask too. `TestNoRogueHoldsARestoreUpOnceItIsEvicted` has it lie to all, which takes an eviction.
- The simulator's firms name a tail as the base if the commands would, and mark a lost member's disk as old even if it ends at the base. Servers now wait in both cases. No limit or assertion changed.

**With the deals.** The simulator's firms sign a `recover` again once it has lapsed, and its books are now judged on the shards that have lost nothing (K37). No seed of an older test has changed.

**Refusals under earlier rules, by its author.** The marked tests of W185, W2209 and L2320 demanded other results of those rules. Their successors in `olderrules_test.go` demand the refusal, and L2320's read the versions back.
Under rules 3 `TestACommitThatIsHoursLateHidesNoChanges` shortens `history` after its puts, which would otherwise be refused.

**By its author.** `TestDeniedWritesLeaveNothingForEver` is no longer marked, runs under rules 4, and allows the two items that stay. `TestIdempotencyKeysLastTheirTimeAndThenLeaveNothing` counts the queue of sessions.
- Scenes that need given-up writes to return now take a backup whose older ledger has expired (`backUpLongAfter`), since a restore otherwise avoids that (L1521). No assertion changed.
- The marked `TestASuccessorThatWasSignedSeatsNoServerWithoutRoom` demanded that a signed epoch never be certified, which nobody can see to. `TestASeatThatWasSignedBeforeARestartTakesNoRoom` demands that the server begin no copy, and be replaced.

**With the mixed scenarios.** Every bank of the check from outside now holds "short" to its revision, and repeats to one answer. `mixed-races` first probed all accounts during its races, and broke row 63 twice before it landed. It now probes after them, and that failure is listed under H1502.

## A fourth review

These are the verdicts of an independent, model-run review of the changes from 6e9c634d to e5d0ae95. It went by the diff and the lists of names, and ran ten old forms against the new code.

**Weaker, and put back.**

| Test | What had happened | Now |
|---|---|---|
| `TestPaymentsGoOnOnceMostClocksAreSetBack` | It lost its mark by gaining a put. Without that the payment still fails, as "unknown" | The old form is `TestTheFirstPaymentAfterALeapIsMade`, marked (H2016) |
| `TestPaymentsGoOnOnceClocksThatRanAheadAreRight` | It gained that put too, with no need | As it was |
| `TestAForkOfOlderSealsIsProven` | Deleted, by [an argument about another case](../no-fix-arguments.md) | Marked again (K12) |
| `TestNoStateFramesOrFailsTheServerThatFillsFromIt` | It lost its leap of eight days, and by its coverage no longer forgot any session | `TestNoFalseStateFramesAServerThatForgetsSessions` does, with six fixed seeds, since each takes 360 entries |

**The old form fails, for a cause that is recorded.**

- `TestAFalseAccountOfADiskCostsARestoreOnlyASecondAmendment`: if its rogue lies to servers too, as it did, the second `recover` no longer suffices. It takes an eviction. That is the price of overrunning no disk, and the README's L61 now says so.
- `TestARepeatAppliesOnceThoughTwoClocksWereADayBehind`: the repeat waits for other firms, which is H3301. Its twin for one clock awaited a replacement that is gone. Both still demand one payment.
- `TestTheServerThatHoldsANamedBaseDoesNotOutrunIt` demanded a loss. Its successor demands the write.
- `TestNoVersionRepeatsAfterARestoreUnderEarlierRules`: the number still repeats, and its successor demands that a guard on it is refused. That refusal ended at the switch of rules, which has since been mended.
- `TestATagIsReadWhileAnotherShardIsStopped` fails only under rules 3, and has a marked twin for earlier rules.

The old forms of L641's and K9's tests pass.

**Judged by reading: they demand less, with cause.**

- The tests of L2320, W2209 and L3002 take a refusal or "unknown" for a result that earlier rules cannot give. C1061's lets the seat be certified, and demands that it takes no room.
- K11's and K18's demand their fixes only under rules 4. The threat model has both rests.
- The scenes with `backUpLongAfter` or dropped trails avoid a fix in order to reach their assertions. L1521 and L641 have their own tests.
- The simulator's firms sign again, name tails and mark more lost disks, as an operator now must. Its books are judged in more runs.
- `mixed-races` probes all accounts only after its races. Its author reports that a draft which did so during them failed, as H1502, which is open.
- The plants for W2007 and W1222 were added and dropped, since [the simulator misses them](../deals.md). Both bugs have unit tests.

**As strict, or stricter.** All others, among them H1762's two and the check from outside. So are two earlier changes. `AwaitHome` in the scenes of package `backup` only ends their setup, before any fault.
The amendment in `TestOneServersAbsenceHandsNoShardToFastClocks` adds a step before the same assertion, and a shard's clock never goes back, so an earlier leap would still show.

**L3323, by its author.** The marked test demanded that the council certify no era. A block cannot be recalled, so its successor of the same name demands that the era answer no call, and that every write is then read back.

## The sure time

These had a minority write after all servers had restarted, which [cannot be told from W3300](bug-w3300-first-back-after-an-outage.md). Each now demands that the put is refused and a get answered, starts more servers, and goes on as before.

- `TestServersThatAreBackFirstBackdateNoWrite`, which has also taken in W3300's marked test.
- `TestThreeServersWithDifferentTimesMakeTransactions` and `TestThreeServersMakeTransactionsThoughOneHasKeptNoTime`.

## Leaps

- H3303's marked test is deleted, since it had no leap. It let two weeks pass hour by hour, and then wrote with a time from before them, which is the threat model's clock that goes back by over a week. `TestALeapOfTheClockMakesNoSessionIdle` has the leap.
- L3000's marked test demanded that the repeat is answered. `TestFastClocksLetNoRepeatApplyUnderEarlierRules` demands that it fails, and reads the balance back.
- `TestAChainsOutcomeIsFoundForADayUnderEarlierRules` let a day pass by a leap, after which the repeat is now refused sooner. Its servers now lose their notes of that leap, and it demands the same.

**W2743, by its author.** The marked test demanded that the number does not repeat, which contradicts `TestANewKeyOnARestoredShardBeginsAtVersionOne`. `TestNoGuardHoldsOnTheVersionOfAKeyThatARestoreHasLostWhole` demands that the guard is refused, and reads the value back.

## Memos before rights

- `TestARepeatGetsItsOutcomeAfterItsRightsAreGone` demanded "denied" for another call under a used idempotency key. Under rules 4 it now demands "reused" ([W3425](../bugs/bug-w3425-denied-in-another-form.md)), and reads both keys back.

**H462, by its author.** The tests of H2640 and H2820 need stale copies that cannot be proven. Their scene now drops the asks for testimonies. Their assertions are unchanged.

**K19, by its author.** A test that a watching client asks for no remains went with [its rule](../bugs/bug-k19-starved-unions-keep-changing.md). `offerToLateUnion` now takes its delay as an argument, and reports a failed call before a slow one. Its limits are the same.

**A stand-in that filled, by its author.** `TestAStandInAndABackupTogetherKeepEveryWrite` once waited in vain for a stand-in. The disk had stalled as that was seated, so it fetched the records, as it should. `seatStandIn` now sets its scene once more in that case. No assertion has changed.

## Verdicts on the changes after 965a946a

These are those of an independent, model-run review. It read the diff of the tests, the lab and CI. Where it names a new test, it ran that in the simulator, and not on real processes.

**Weaker, and put back.** `TestAChainsOutcomeIsFoundForADayUnderEarlierRules` now erases rows from the servers' disks, so no test had that repeat on unchanged ones. The old form fails: the repeat times out as "unknown", and its error blames an overload.
`TestAChainsRepeatHasNoOtherOutcomeAfterALeapUnderEarlierRules` has the old workload. It cannot demand the old error, which said that repeating is of no use.

**They demand less, with cause.**

- `TestServersThatAreBackFirstBackdateNoWrite` and the two of three servers demanded service, and now demand a refusal. The first needs that. The other two have one shard, all of whose members are back, so they fix a refusal that [is needless](../no-fix-arguments.md#a-second-review). `TestWritesDoNotWaitForServersThatHadNoSeat` keeps the demand for service, marked.
- L3000's takes "unknown" for an answer, and still demands one payment. The README says so.
- `TestASureTimeIsNeverBeforeAnAnsweredOne` is new, and its long run now skips two failing seeds by number. That is a change of seeds, though both bugs (H3460, W2940) have marked tests. It also excuses any reordering in a run that has once met W2940's race, which could hide another cause. Neither is put back.
- H3303's is deleted. Its client's clock went back by only an hour, but it took 336 separate leaps, which nothing tells from two weeks. One leap has its test.
- `seatStandIn` sets its scene a second time, before the disaster. A stand-in that always fills still fails it. One that only now and then fills with no need would mostly pass.

**As strict for their case, but the bug had a rest.** Each is back in the README, with a marked test. No mend of these rests was tried.

| Bug | What is left | Test | Control |
|---|---|---|---|
| L3323 | A stand-in starts as the decision comes, and the era serves without its write | `TestNoLateEraBeginsBesideAStandInsLedger` | It starts a second sooner |
| L3546 | Under rules 4, a guard on a key that old snapshots lack overwrites a put that its caller never saw | `TestNoLostVersionHoldsInASuccessorFromOldSnapshots` | Rules 3 |
| H2016 | A client that keeps paying during a leap hears "unknown" | `TestAPaymentJustAfterALeapIsMade` | It is idle meanwhile |
| H462 | A stale copy freezes after ten recoveries | `TestACopyThatHasMissedTenRecoversCatchesUp` | Six |

W2743's new test tried only "the version is 1", and "the version is below 2" still overwrote a put. That has since been mended, and the test has both.

**As strict, or stricter.** All others:

- The tests of H3342, H3343, H3361, H3364, H3368 and A3503 lost their marks and kept their demands. H3364's now checks each branch too.
- `TestARepeatGetsItsOutcomeAfterItsRightsAreGone` demands another refusal, and reads one more key back.
- `staleBackups` drops testimonies to reach its assertions. `TestTwoStaleBackupsBesideASurvivorNeedNoDiscarding` has the scene with them.
- Two plants that CI skipped run again. `raise-clock` has a scene in place of random seeds, which no longer notice it.
- The model's two searches lost a bound. CI still races every scenario, at idle priority.
- `TestCouncillorsAreNotRotatedPastOneThatIsAway` only waits for its setup. `expectToPass`, `offerToLateUnion`, `queueFor` and `tryFalseState` keep their workloads and limits.
- The test of asking for remains came and went with its rule.
- H3542's is marked again, with the same demand, since its fix was undone.
