# Two releases stored one issue's idempotency key in different places

> **Current.** Fixed, but for the bug that ead48d02's gateway has by itself.

A model-run tester saw three wrong answers in a half-upgraded union. The cause was our mend of [an issue that took both branches](bug-repeated-issue-takes-both-branches.md).

**How it showed.** On real processes under rules 5, a transaction compared a value and had `issued:usd/` as its lowest key. It went to one gateway, and its repeat to another.
There were 20 cases: five pairs of branches that issue, move or do nothing, either branch taken, and the compared value changed or not before the repeat. The table counts wrong repeats. Most applied twice.

| First copy, repeat | Before | After |
|---|---|---|
| new, new | 0 | 0 |
| old, new | 4 | 0 |
| new, old | 13 | 5 |
| old, old | 5 | 5 |

**Cause.** The old gateway stores a branch that issues with the lowest other key *of that try*, and any other branch with the sum. The new one stored both with the lowest other key *of the request*.
So the old one missed a branch that did not issue, and each missed the other's issue if the branch not taken had a lower key. That also hit a repeat after the upgrade was over.

**Mend.** Each branch is stored where the old gateway stores it (`Txn.BranchHomes`). A judge looks at all those homes before it reads, and again before it takes a branch. `comparing/homes.go` says why that is enough.
A denial behind a proxy claims every home, in the opposite order, so that a repeat meets a real record before a claim.

**What stays.** The five cases are the same in both last rows: the first copy issued, a compared value has changed, and the *old* gateway gets the repeat. It looks only with the sum and at the branch that it now chooses.
Between two old gateways no new code takes part but the shards, whose results under rules 5 must not change. So no fix is possible there, and the changelog has an upgrade step.

| Also weighed | Why not |
|---|---|
| Store both branches with the sum | A try that issues cannot be stored there. Two copies of one issue would also race in two places |
| Leave a second record with the sum, for the old gateway to meet | It helps only if the first copy's gateway is new. It is a transaction of its own, so a crash after it leaves the request with a record and no outcome |
| A home for each branch only under rules 5 | Two copies on either side of the switch could take one branch in two places |

**Cost.** Such a request, if it has an idempotency key, makes up to six looks where it made one. No other request changes.

**Tests.** `TestEachBranchOfAnIssueIsStoredWhereTheLastReleaseStoresIt`. `TestTheLastReleaseFindsAnIssueWhoseComparedValueHasChanged` is marked as expected to fail.
A test that a denial is final for both branches is not in the suite. It passed five times, and then got 504 while its union stalled on a crowded machine.
