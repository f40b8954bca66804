# Calls went on failing after three firms had returned

> **Current.** Mended in part. On 32 cores calls still fail for 8 to 25 s: see [settling.md](../settling.md), which has the later mends and their figures.

**Found by** an independent, model-run test, with the script `three-firms-return`.

**How it showed.** Eight servers carried 60% of what they could. Three firms died in turn, and returned together. From 25 to 40 s after that, 19 to 59% of the calls still failed.

**Cause.** Late checks made more and dearer checks, which kept the servers busy and the checks late. And shards went home in turns, which full cores made slow.

**Mend.** A check is repeated only on a sign of loss, from a small budget, or after 16 s. Witnesses answer doubts in a share of time of their own, and compare before they replay. Shards go home as soon as their server has caught up. [checks-under-load.md](../checks-under-load.md) has the figures, the cost and the trials that failed.

**Tests.** `TestLateHandInsAreRepeatedSeldomButAll`, `TestADoubtWaitsForAJudgeThatIsOnlyBusy`, `TestAnOverdueAnswerStillEndsADoubt`, `TestATrueVouchIsComparedAndNotReplayed` and `TestDoubtsAreAnsweredThoughReplaysHaveUsedUpTheirShare`.
`TestShardsGoHomeTogetherAndHoldUpNoWriteForLong` replaces `TestShardsGoHomeAFewAtATime`, which demanded the turns. It checks what those were for: no write may wait a second.
The later mends have `TestManyRestlessShardsTakeTurns`, `TestNoReportIsRepeatedSoonerThanPeersAnswer`, `TestAVouchForAnEntryThatWasRunLateIsNotReplayed` and `TestAStandInLooksOnceAtAVouchForItsOwnLedger`.

`TestCallsSucceedSoonAfterThreeFirmsReturnToFullCores` is marked. Its simulated servers are 200 times as slow as real ones, and carry their load with no fault. From 8 to 12 s after the return, 43 to 48% of the calls failed at three seeds of four, and a third at the other.
We count [the thousand servers that did not settle on full machines](../settling.md#a-thousand-servers) as the same bug. That run was not repeated.
