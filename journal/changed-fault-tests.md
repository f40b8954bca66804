# The fault tests that changed with rules 5

> **Current.**

## The problem

Rules 5 replaced the union's time, the commit of transactions and the fate of late disks. Some 170 files of tests changed since 63a61d31, and 62 names went. A test may go only with its mechanism, and its replacement must be as strict. So every such change was read apart from the change to the product.

## What had become weaker, and is put back

| Test | What was lost | Now |
|---|---|---|
| `TestALateStandInLosesNothingWhateverFailsNext`, and its helper | Advice could take a minute, where 7 s is the rule. The cause (H3605) was the simulator's. | 7 s |
| `TestWhatAnOldDiskTakesToLoseAWrite` | A client was restarted to hide the same fault. At 4 seeds of 20 the attack failed: a server that is cut off from the councillors now loses the time, and its seat within the 2 s that the script waits. So those seeds also showed nothing about the attack's parts. | No restart. The cut lets only the time through, and the attack needs all its parts at all 20 seeds. |
| L2445, L2004 and H2300 in `reference` | They were pinned to rules 4, though shards still doubt under rules 5. | Both rules |
| W3426; W2209's chain that was left | They went with rules 3, though the code stayed. | Played after an upgrade, or under rules 5 |
| L3603, L3521, H2050 | They lose the holders' answers. That is sound, as their subject is a copy that stays frozen, but nothing played the usual way. | Each has a twin that loses no frame |
| `councillors`, from outside | No call was judged with only a few councillors down, and no get had to be seen. | No call may fail without one of five, and gets must go on after the time has lapsed |

## What demands less, because the design gives less

- Writes stop without the council (promise 102).
- No successor compares a bare `version` of a new key. `TestAGuardOnANewKeyNamesARevisionInEverySuccessor` has the same disks and calls as L3546's test, so the old answer could not stay beside that mend.
- An era that begins beside a late stand-in serves without its writes until `salvage apply` (L3323).
- A leap that two councillors have taken is followed (H3460).
- A transaction that is prepared everywhere is aborted if its coordinator dies. One that is decided must still commit.

Four tests still assumed the old time. Two wrote after the whole council had stopped, and now write first. Two rotated councillors' keys at their old addresses, which leaves too few to hand over the time.

A second reading took in those four, and the tests of busy keys, of `torn`, of the switch and of K26. Only K26's had lost a demand, that an unfinished page of a fresh listing keeps its revision. `TestAnUnfinishedListingKeepsItsFreshRevision` and `TestAFreshListingIsSentOnAtItsRevision` make it again.

The other changes follow their mechanisms, or are stricter. Tests of serving under rules 1 to 4 went with that code, and most now run under rules 5.

## What no test reaches

- `ErrFalselyShort` (W3470), which needs a shortfall that was judged under rules 3.
- A chain whose first memo lapses before its last (W2209).
- The simulator no longer switches rules amid a storm. Only stored unions and `TestLongUpgrade` cross the switch with faults.

## The check from outside

The 183 scenarios that CI could draw then were played with seed 1, up to six at a time on six cores of a busy machine. No answer was wrong, and nothing was lost.
Only `firm-returns` broke a promise: a returned server was still filling after 60 s (H2110). Side by side it then took 42 s, and 51 s at 63a61d31. So the margin is as thin as before, and CI does not draw it.

`mixed-time` twice had its wide probe refused for a minute (H1502), with several unions on four cores. On 32 it held at seeds 1 to 3.

## A later reading: marks, one scheduler, one way to wait, and archives

Every test that differs from 198e74b0 was read against it, by one who had written none of those changes. Two names went, and each has a successor with the same load and limits: `TestAWaitEndsSoonAfterItsClient` and `TestManyNarrowRivalsAreAllMade`.

**Put back.** `TestABusyShardIsNotRefusedBecauseAllAnswersAreLate` and `TestLateAnswersAloneAreNoOverload` had been given servers that grant credit. They pass without, as they did before, so they play that again. Only the test of answers that take a second has credit, and it was a known failure before.

The check from outside was twice eased to take two firms' signatures on a transaction that only reads, once by this reader. That weakened promises 26 and 64, so the receipt changed instead, and the check demands three again.

**What demands less, because the design gives less.**

| Test | What it no longer demands | Why |
|---|---|---|
| `TestSequencesOfDisasters…` | That salvage files outlast later disasters on the servers alone. Its operator copies them after each. | A file on one machine never did, at 4 seeds of 1,002. Every owed key must still come back. |
| `TestNoCreditOvertakesAnUndecidedShortfall` | That the credit waits, if the short payment has been aborted. | An undecided payment now gives way. Its plant must still be noticed. |
| `TestALongLineTurnsAwayItsOwnFirmOnly` | That a queue which has stood for 150 ms turns calls away. | Calls carry deadlines: `TestACallWhoseCallerHasGivenUpIsDropped`. |
| The simulator's `isAway` | An entry within 2 s. An idle shard needs one in its present epoch and within 65 s, and every member's word that it serves. | Idle shards sleep. Each has taken a write since the storm. |
| The tests of H1502 and H3342 | That a wide reader gets locks. | It takes none. `TestNoBusyWriterIsRefused` and `TestFortyEightBusyAccountsSettleInOneTransaction` make the demand of wide writers. |
| `TestAMemberThatIgnoresDirectReadsDelaysFewGets` | That the first get after 30 s of silence is direct. Another client wakes the shard first. | That get is ordered on purpose, so that its revision is recent. |
| The simulator's last fault | Service while an old council, which has yet to hand over the time, lacks its quorum. | The manual demands that quorum. Only such draws are dropped. |

**As strict or stricter:** the scheduler's tests of shares, `TestAServerTakesNoSeatWhileItIsBusyCatchingUp`, `TestAFalseAccountOfADiskCostsARestoreOnlyASecondAmendment`, the judge of several setbacks, and the disk's tests of lost power.

## The changes from ead48d02 to rules 6

Five model-run readers, none of whom wrote the changes, read the existing tests that those had touched. Most were as strict or stricter. These were not:

| Test | The change | What was done |
|---|---|---|
| `TestAnAuditorTrustsFewLines` | The cap rose from 13,000 lines to 13,500, for rules 6 | It is 13,300, the next hundred above the count |
| The archive's `yield_test.go` | Simulated devices replaced the table of cases, and a yielder that ignored a near gap passed | The table is back beside them |
| Two tests of quotas | They ran only under the newest rules, so nothing tested how rules 5 free a quota | They run under both |
| `TestShardsGoHomeAFewAtATime` | It demanded turns, which are [gone](checks-under-load.md). Its successor demands that no write waits for over a second | It stands |
| The planted bug `extend-base` | It also removes the new check of epoch 0, so it is a little easier to notice | It stands |

**The rogue that smuggles at a closing** reported a longer ledger, but signed for its true end. So the planted bug `below-watermark` was noticed there at only 8 seeds of 20, and a shift of the random stream took seed 0 out of them. It now signs for the end that it reports, and the plant is noticed at all 20. The tests and the plant are unchanged. Two guesses were wrong: another member as the only closer (8 or 9 of 20), and a greater hash for the false end (8 of 20).

**The plant `two-stories`** had to be noticed by one of the random rogue's 2,000 seeds that end in 3. One did at 103c1a49, and none at 5e1ba075. The rogue still finds it, but rarely: of the seeds from 0, at 415, 865, 1706 and 1978, which all keep their promises without the plant. So any shift of the random stream could fail CI after 13 minutes. The plant is now aimed at `TestTwoMembersCloseThoughEachIsToldToLeaveItToTheOther`, which notices it at 19 seeds of 20, and must at the one that CI plays. That guards the mend more surely, but **it demands less of the random rogue:** nothing in CI now shows that it can find this bug. Its habits should tell two stories more often, and then the search can come back.

**The search is back.** The random rogue has [a habit for that](a-random-rogue.md#making-it-find-more), and the plant `two-stories` must again be noticed by a seed that ends in 3. A scenario stays, as `two-stories-scripted`. After later changes to the policy that one noticed the plant at only 5 seeds of 8, and not at the one that CI plays. So the plant is aimed at the case of `TestTwoMembersCloseThoughTheThirdTellsEachAnotherStory` in which a follower complains, which notices it at all 8.
A seed that breaks a promise with a plant and also without it used to be passed over in silence. That now fails the test.

**Three rules of closing were taken out, to see whether any test notices.** A waiver without the leader's vouch, and a signature that is matched whatever its base, were each caught. The check of an inherited watermark in `fitsEpoch` was not caught by the tests of watermarks and closings,
so `TestNoCloserHasAnInheritedWatermarkWaived` is new. All three are now plants.

**These changed with the mends of proofs.**

| Test | The change | Why it is as strict |
|---|---|---|
| `TestAnAnswerDespiteAPendingTransactionIsProven` | Its `retention` is a second again | It is stricter |
| `TestTwoColludersFalseListingIsProven` | It is no longer marked. The two lie only about revisions since the tampering began | They used to lie in every claim, which now includes the reader's checks of earlier pages. Fewer lies are harder to prove |
| The two tests of `listAmongDeletedKeys` | Only an ask for rows counts towards the two rounds that a try gets | Every round has one. The reader's checks have none, and were taken for rounds |
| `TestEachLieThatIsHandedInIsProven` | It plays a case again, at most three times, if the proof rests on a successor that the server has truly signed | Each try must still end in a proof, and the last in one of the right type. After a forced change of epoch, `another ledger` gave a `LateVouch` in two runs of four. The failure that was reported has no log, so this is only its likely cause |

`rehearse upgrade` still starts from 63a61d31, so no test in CI runs this program beside ead48d02. That was rehearsed three times by hand under payments, once with kills, and with firms going back. Nothing was lost, torn or paid twice.
`rehearse upgrade` starts from 63a61d31. `rehearse rolling` runs this program beside ead48d02, under payments, with a refill and a firm that goes back.

**The model of a key** in the oracle has learnt salvage's new condition, `Untouched`. A put with it may succeed only if the key is absent, and may always conflict. No other condition changed.

**Three tests of damaged receipts** demand that damage is reported. Parity now repairs that damage, so they first delete the parity, and are otherwise the same. `TestNoFlippedBitInAnyFileLosesAReceipt` demands the repair.

**`TestCopiesThatAnEarlierReleaseHasFrozenAreSalvaged`** demanded that two lost inserts are repeated after a restore under earlier rules, where that can undo a delete. It now demands `doubtful` first, and then all that it did before, with the operator's word that nothing was deleted.

**`TestADailyCheckpointHasOnlyNewValues…`** demanded the very saving that kept two days from rebuilding a shard. Under a new name it has the writer chain its checkpoints as ead48d02 did, and demands all that it did of those. So do two other tests of many days.

**`TestALockWhoseListingFailsIsNotLeftHeld`** was marked, and lost every listing for good, which no gateway can answer. It now loses them for three times the gateway's timeout, and demands that the caller gets its lock.

**The test of 10,000 leases** first set `history` to a minute, so its last check could not read the guarded writes of three minutes. It now leaves that term alone. Its flood also ran in the holder's own process, and leases ended in one run of four after the mend. A later run showed why that can be: the process left its sockets unread for over 10 s, while the gateways had read all that was sent.
The same flood now has its own process. The faults, terms and demands are the same.
**Since gets are dated,** the tests that need a direct read ask for an undated get. The recorded loads make half of their gets so: those of the lab's Go clients, and those of `blackbox` through etcd's API. The colluding rogues now lie in entries that are synced too, and only as leader.

**`blackbox -only wrong-clock`** ends by telling the rogue to be honest, and then wants every shard at home. But the process kept an earliest that was an hour ahead, and went on stopping its shards, so the scenario passed only if it looked at a lucky moment. The rogue is now restarted, as [the simulator's is](bugs/bug-k4201-a-rogue-that-could-not-mend.md). Nothing that is demanded while it is a rogue has changed.

## A second, model-run reading of the changes since 7d1a236f

The reader wrote none of them, and read every changed or deleted test, oracle, rogue and plant. Nothing in `.ci` changed. Of the tests below, only those of the lock, the days and the leases were listed above.

**Weaker, and put back.** The product passes each.

| Test | What was lost | Now |
|---|---|---|
| `TestACallerThatMayOnlyAddCannotMakeAnAccountOverflow` | The account had 2⁵⁶ of room, for adds that are under way. On one shard none is: 20 runs of 20 stopped at the bound | 2⁵², as before. It fails without the mend |
| `TestNoCreditMakesAnUndecidedShortfallFalse` | Under rules 6 a late credit rightly passes. But nothing showed that the shortfall stays below it, or that a ceiling outlasts a checkpoint. And the test beside it passed with ceilings that lasted half as long | Both are demanded. That test has the latest deadline, and fails with the half |
| `TestALockWhoseListingFailsIsNotLeftHeld` | It went by the error's words, and no longer read the lock | It reads it. It fails without the mend |
| `TestEveryCallOfEtcdsGoClientLeavesAGatewayThatIsCutOff` | Its forerunner had eight callers of each kind, and it had three | Eight |
| `TestALateCopyOfADeniedPaymentPaysNothing` | The gateway had two tries to make the denial final | One, and also two |
| `TestAGetsHeaderKeepsUpWithoutTheCouncillors` | Its successor lacks the time for 5 s, and it did for 30 | It is back, and allows no lag |
| Two tests of an archive's many days | They ran only with ead48d02's checkpoints | With both kinds |

**These demand less, and stay so.**

| Test | What it no longer demands |
|---|---|
| The random rogue | Habits during the storm, in half of its seeds. It also has one quiet habit fewer. In return it [finds the planted stalls more often](a-random-rogue.md#making-it-find-more) |
| `TestADiskWithNothingFreeOpens` | That a disk with no reserve opens, such as one that filled under ead48d02. A marked test now shows that it does not |
| `TestAFillTakesNoSaltOfAnExpiredValueOnItsSuppliersWord` | A true salt when no second firm answers. The copy then takes its supplier's word, and no marked test shows that |
| `TestARevokedGatewayIsNotHealthy` | That the other gateway is healthy at once after the revocation. With the wait moved before that, it lacked the union's time in one run of four, on crowded cores. The cause was not found |
| `TestNoReportIsRepeatedSoonerThanPeersAnswer` | That a stall of a possible stand-in, which pings seldom, slows the reports. It failed so at seed 1, and now pauses a member instead |
| The test of 10,000 leases | That renewals survive on the very connection that floods |
| `TestEachLieThatIsHandedInIsProven` | The right type of proof at the first try. The cause is only a likely one |
| `blackbox -only wrong-clock` | That shards go home while the former rogue's process still runs |
| `TestTheRepeatOfANamedBatchPaysNothingAfterTheSwitchToRules6` | That the repeat says `denied` again. It says `unknown`, and must still pay nothing |
| `TestALockWhoseListingFailsIsNotLeftHeld` | A free lock if listings never return |
| The tests of a get's header, and of a put that lands below a revision | Anything of undated gets, or while all councillors are away. Those cases are still marked |

**As strict or stricter:** the rest, which takes in the other tests that lost their marks, the oracle's `Untouched` and rolls, and `two-stories`. `TestTwoColludersFalseListingIsProven` fails without its mend, and its old text passes at seeds 0 and 1.
To have today's two liars lie in every claim ended in a refused listing at seed 1. The old text lets a fourth server lie there too, so the new one is kept.

## After that reading

`TestAKeptDiskIsNotDatedByALaterStart` was marked, and checked a manifest's date. [The mend](bugs/bug-restarted-kept-disk-reuses-revisions.md) leaves that date late, and no longer depends on it. So the test now checks the successor's start, after the same stops and starts and with the time an hour ahead. It fails without the stored lead.
*Second reading: as strict.* The old text judged a date, which was only a means. The new one judges the outcome, and with the stored lead ignored it fails, by 7 s. The case that the mend leaves has a marked twin.

**`TestAShardWithoutTheTimeServesGetsButGivesNoOldHeader`** lost only the councillors' direct replies. At seed 1 the servers then got the time through each other, and rightly gave a fresh header. It now loses those replies too.
*Second reading: as strict, and the old text was wrong.* It fails at 17 seeds of 20 on today's code. The new one also loses the councillors' replies to each other, which might have left the client without the time, and the get failing for that reason.
It does not: with the client changed to take an old header, the test fails at all 20 seeds, whether or not only the servers lose the replies.

**CI plays eight rogues' unions at once on 32 cores, and not 32.** With one core each, and gets that now wait for syncs, over half of their calls took over 250 ms, and several unions failed calls at their 10 s. No test's limit, load or seed has changed, but the machine is less crowded than it was.
*Second reading: it demands less in effect, and hid a real weakness.* Every rogue is still played, and judged by the same limits. But the crowded disk was a fault that nothing else played beside a rogue, and [one of those failures had causes in the product](bugs/bug-timeless-rogue-stalls-a-shard-for-ten-seconds.md).
The change can stay, as how crowded a machine is makes a poor test. `TestFollowersWhoseDisksStallStillReplaceALeaderWithoutTheTime` now plays slow disks on purpose, for that one rogue. The other failures of those runs were not traced.

**`TestALateCopyOfAPutThatAPolicyDeniedPutsNothing` and `TestUnderRules5ALateCopyOfADeniedPutPutsNothing`** were removed for a test with real nginx. A second reader found that they were not wrong, as they also stand for a caller's own repeat. They are back, unchanged and marked.

**`TestUnderRules5TheRepeatOfABatchWithNoRightToAnyKeyPaysNothingAfterAGrant`** had a firm with a right to the accounts. That case passes now, as `…NoRightToAnyRecord…`. The old name stays marked, for a firm with no right at all. A second reader ran both, and found that stricter.

**`TestAReceiptIsAuditedThoughItsLeaderHasBeenDrained`** failed 2 times in 39 on two crowded cores, before its audit. Another server than usual had led the put, and the charter refused to drain a firm's only server. Each firm now has two. A second reader found it as strict.

**A second reader checked the flood's test and the simulator's answers.** The test is stricter: it keeps its seed, load and limits, and 5 of its 12 latencies fail without the mend. The simulator is as strict, but answers now have bandwidth of their own in the storms that limit it.

**Three tests that each failed once on a crowded machine did not fail again,** so they are unchanged and the causes are unknown. They ran up to ten at once on two cores, and some runs were frozen again and again for up to 1.2 s.
`TestWhatIsReadableIsReadWhileAnAmendmentSpreads` passed about 190 times, `TestNoArchiveIsExportedAtARevisionThatARestoreHasLost` 140, and `TestToolsRandomProgramsWithLeasesAndRangesGetEtcdsAnswers` 90, each with a new seed.

**`TestAFloodFailsNoOtherFirmsPaymentsThatNeedALock`** [passed by luck](bugs/bug-flood-starves-others-locks.md). It now plays its old latency and eleven more, with the same load, seed and limits. It awaits a second reading.

**Two tests of a batch's claims changed when [those got one place](bugs/bug-part-of-a-batch-pays-a-new-account-twice.md).** They await a second reading.
The marked test of a firm with no right to any key demanded `denied` and then `short`, which rules 5 cannot give. `TestUnderRules5ABatchWithNoRightToItsPayerIsNotCalledUnpaid` demands `unknown`, and then exactly one payment.
`TestACopyOfABatchThatHasMissedAnAmendmentDoesNotBeginItAgain` demanded a refusal. It now demands the first copy's outcome, `short`, with the same balance.

## Tests that failed by chance

[The causes](tests-that-fail-by-chance.md) have a page of their own. No load, seed or promised limit has changed.

| Test | What it took for granted | Now |
|---|---|---|
| All that use `labtest.InProcess`, above all those of `backup` | That only its own faults move a seat | That is so, until it loses frames |
| `TestEtcdsAPIGivesAReceiptWhenAsked`, `TestAReceiptIsWithheldOnlyIfItShowsAHiddenRecord` | That a transaction which only reads is never put to a vote | Each waits for a snapshot, and demands the same of it |
| `TestARunningUnion` | That just one seat is away after a drain | It waits for that |
| `TestToolsLockAndLease` | That `etcdctl` takes its time-out from the environment | The same minute, as a flag |
| `TestNoRecordOfALateRenewalOutlastsTheFirmsLeases`, `TestAtTheQuotaNoGatewayEndsAnyOfManyLeasesWhoseRenewalsWaitAtAnother` | That the scene is set within a lease's term | Renewals are held from before the grant |
| The three tests of `backup` that use `seatStandIn` | That a stand-in keeps from filling at the second try | The scene is set again until one does, for up to two minutes. Their checks are the same, but only a stand-in that always fills now fails the set-up |
| `TestLongRestore` | That thousands of gets in a row fit in a step | The same gets and checks, 32 at a time |
| The test and race stages of CI | That each union has the cores that it needs | [Fewer packages run at once](tests-that-fail-by-chance.md#how-crowded-ci-is). The tests are the same |
**`TestAReceiptIsAuditedThoughItsFirstSignerWithholds` and `TestAGetsReceiptIsAuditedThoughOneSignerSuppliesNothing`** failed together in one run of CI. The first never set up its scene: it waited for one named server to lead, and for no entry to follow its put during a walk of the whole ledger. With slow syncs neither came about.
It and `TestAnAuditThatIsCutShortIsNotClean` now ask whichever home server leads for the put's own segment. The second [may have met a bug](bugs/bug-audit-stops-at-an-old-newest-receipt.md). The first two now run with the default `patience`, since their subject is a signer that answers with too little, and not one that is slow. What they demand is unchanged.

**A second reader checked those, and the tests of audits.** None can no longer fail, but these demand less:

- No test on `labtest.InProcess` can notice that an honest, running server is replaced, until it loses frames. The simulator, `blackbox` and the tests on real processes still can.
- `seatStandIn` repeats its set-up, so a stand-in that usually fills would pass.
- The two tests of receipts pass on one snapshot among many votes. `TestARunningUnion` bears further moved seats. Two tests of audits give honest servers 5 s, where they gave 1.

Three tests of batches expect `unknown` where they expected `invalid`, as the product changed. They also check that nothing is paid.

**Eight of the slowest simulated scenes** now run only with `LEDGERWATCH_THOROUGH=1`, as CI runs them. They are unchanged. On two slow cores their package was near the ten minutes that Go allows.
Those eight no longer run under the race detector. They have one goroutine.

**A further reader checked the last changes.** The tests of batches and of `revert` are stricter, but for the one of a firm with no right to its payer. That replaces the marked `…NoRightToAnyKey…`, and demands `unknown` and one payment, as the manual now says.
`TestATraceCrossesCheckpointsAndListsRefusedWrites` ran out of time with half of each core withheld, and now has two minutes for each put, not for all.

**The check of histories** lets [a backdated get](bugs/bug-backdated-get-passes-for-the-clock.md) lie below an earlier answer.
