# L3000: one restart handed a shard to three fast clocks

> **Current.** Fixed, and so is L3044. Before rules 4, a leap by most clocks is mended only in part: see the end.

**Found by** an independent, model-run test of [the union's time](../superseded/the-unions-time.md).

**How it showed.** Three clocks of eight were 31 days fast, and another server restarted. Their shard leapt ahead, versions expired, and payments stopped.

**Cause.** [The second version](../superseded/bug-w2940-servers-disagree-on-the-time.md) dropped the union's time the moment that it lacked a majority.

**The first fix** kept that time going in memory. The three still leapt if one of them started meanwhile, or all were cut off (L3044).

**Fix.** No shard goes by its members' clocks any more, but only by [the union's time](../superseded/the-unions-time.md), which outlasts restarts and cuts.

**Tests.** `TestOneServersAbsenceHandsNoShardToFastClocks`, `TestFastClocksThatStartFirstTakeNoShardAhead`.

## Most clocks ahead, before rules 4

**How it showed.** In [a review](../no-fix-arguments.md), all clocks were 25 hours fast for three seconds. The memos ended, and a repeat paid twice.

| Option | Verdict, on paper |
|---|---|
| Never leap | After a true outage revisions would lag for good, and a `recover`, which goes by wall clocks, would put its shard ahead of all others |
| Leap only if all servers have restarted | A clock that jumps restarts its server |
| Refuse every call with an idempotency key for as long as the leap | A day's outage would stop payments for a second day |
| Refuse only those whose memos have ended early | Built |

**Fix.** Each member [notes on its disk](../../internal/server/member/lapses.go) the memos that a step of over a minute has cut short, and orders no call with such a key until it would have ended anyway. The ledger's results are as before.

**Cost.** After a true outage too, such a repeat is "unknown", and its key cannot be used anew, for up to the outage's length. For a day, each memo that ends leaves a row. They are deleted after a day with no such step.

**Open.** A member that has filled since has no notes, and nor has 13fd760d. Followers cannot make up for that, as the leader's entry may become the next base. To fetch the notes would take a new frame, and another's unproven word. Versions still expire early.

**Tests.** `TestFastClocksLetNoRepeatApplyUnderEarlierRules`, `TestARepeatDuringALeapAppliesOnceUnderEarlierRules`. `TestARefilledLeaderAppliesNoRepeatAfterALeapUnderEarlierRules` is marked.
