# The switch to rules 6 moved a named batch's claims, and its repeat paid again

> **Current.** Mended. The mend below caused a double payment, and [one fixed place](bug-part-of-a-batch-pays-a-new-account-twice.md) has replaced it. That also mends what it did not cover.

An independent, model-run test found it, by the script `switch-moves-a-batchs-claims`. It needed no fault and no race.

**How it showed.** Under rules 5 an amendment had shut all keys by default. One named batch was paid and its record deleted, and another was short. After the switch, both repeats paid.
In the other order, a batch was paid before that amendment, and its repeats were refused for ever.

**Cause.** [The last mend](bug-named-batch-pays-after-the-switch.md) tried the places in the order in which the firm had first been allowed them. That assumed that rights only grow.
A place that was taken away stayed first, so copies passed it while it was denied, and began afresh there once it was not. A grant did the same as the switch. So did a right that only another client of the firm had.

**Mend.** New calls stay at one place until an amendment takes it from a client that can pay. A copy works out the former places from the charter's versions, and claims `begun` as `moved` at each.
That finds a call which began there, since a shard recalls a claim before it looks at rights. Otherwise it keeps a copy with an old charter from beginning there, which is then refused.
A copy that finds its call where it may claim nothing more only tells what has been paid.

| Also weighed, by reasoning | Why not |
|---|---|
| Claim `begun` at every place, and take the lowest revision | A copy that is denied the first place and held across the switch leads at the second, while another leads at the first |
| Only look at the former places, and store nothing | A request names no charter, so a shard or gateway that lags could begin the call there after the look |
| Go by the rights of the copy's own client | A client that is added under rules 6 would begin elsewhere than an older one, for good |

**Cost.** In a union where an amendment has moved the place, each named batch makes one more claim for each payer and former place, for good. Other unions pay nothing, but for one more claim when a name is reused.
Under rules 5 such a union's copies may name no anchor, as before, so only the first pays.

**Not covered,** by reasoning. Under rules 5 a client that may not debit the account can be denied the firm's place. It then claims elsewhere, and a repeat after a grant does not find that. This is the README's issue of a denied batch.
A first claim that is under way across two amendments, which shut a place and open it again, can also miss a copy that came between them.

**Tests.** `TestANamedBatchStaysWhereItBeganOnceItsUsualPlaceIsOpenAgain`, `TestANamedBatchStaysWhereItBeganThoughItsFirmMayUseTheUsualPlace`, `TestTheRepeatOfANamedBatchFindsItAtAPlaceThatWasShutSince` and `TestACopyOfABatchThatHasMissedAnAmendmentDoesNotBeginItAgain`. Both scripts pass on real processes.
