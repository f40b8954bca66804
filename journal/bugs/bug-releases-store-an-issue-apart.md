# Two releases stored one issue's idempotency key in different places

> **Current.** Open while a firm has gateways of both releases. Fixed for a repeat at a new gateway that comes after the first copy has ended.

A model-run tester saw three wrong answers in a half-upgraded union. The cause was our mend of [an issue that took both branches](bug-repeated-issue-takes-both-branches.md).

**How it showed.** On real processes under rules 5, a transaction compared a value and had `issued:usd/` as its lowest key. It went to one gateway, and its repeat to another.
There were 20 cases: five pairs of branches that issue, move or do nothing, either branch taken, and the compared value changed or not before the repeat. The table counts wrong repeats. Most applied twice.

| First copy, repeat | Before | After |
|---|---|---|
| new, new | 0 | 0 |
| old, new | 4 | 0 |
| new, old | 13 | 14 |
| old, old | 5 | 5 |

**Cause.** The old gateway stores a branch that issues with the lowest other key *of that try*, and any other branch with the sum. The new one stored both with the lowest other key *of the request*.
So the old one missed a branch that did not issue, and each missed the other's issue if the branch not taken had a lower key. That also hit a repeat after the upgrade was over.

**Mend.** A new gateway first looks wherever the old one may have stored a branch (`Txn.BranchHomes`). It stores both branches at the request's one home, as before.

**A mend that was undone.** At first each branch was also *stored* where the old gateway stores it, which left 5 wrong cases of "new, old". The argument was that of two copies that choose different branches, one has read older values, and can take its branch only before those change.
A further tester showed that absence comes true again: a key was absent, was put, and was deleted by the repeat's branch. A paused first copy then took the other branch, in 7 of 90 tries, between two new gateways and under rules 6 (the script `absent-key-lets-both-branches-apply`).
Rules 5 have no comparison for "absent since". With one home that script shows 0 of 1,086. A bug that ends with the upgrade is the lesser one.

**What stays.** An *old* gateway that gets the repeat looks only with the sum, and at the branch that it now chooses. Between two old gateways no new code takes part but the shards, whose results under rules 5 must not change. The changelog has an upgrade step.

A last tester showed that the new gateway's look reserves nothing. If the first copy is still under way at an old gateway, both pay: 98 of 120 with a pause of up to 60 ms (the script `old-first-copy-races-a-new-repeat`). The mend that was undone did not have this. No marked test shows that case.
It also showed that behind nginx the repeat of a denied issue gets 422, and not 403, once the firm has become an issuer (`denied-issue-turns-into-422`). Nothing applies then. That is open too, with no marked test.

**Left to try.** A home for each branch under rules 5 only, with a refusal where a compared key is absent. Copies that straddle the switch need an answer first.

| Also weighed | Why not |
|---|---|
| Store both branches with the sum | A try that issues cannot be stored there. Two copies of one issue would also race in two places |
| Leave a second record with the sum, for the old gateway to meet | It helps only if the first copy's gateway is new. It is a transaction of its own, so a crash after it leaves the request with a record and no outcome |
| A home for each branch only under rules 5 | Two copies on either side of the switch could take one branch in two places |

**Cost.** Such a request, if it has an idempotency key, makes up to three more looks. No other request changes.

**Tests.** `TestEachBranchOfAnIssueIsFoundWhereTheLastReleaseStoresIt`, `TestBothBranchesOfAnIssueAreStoredInOnePlace`. `TestTheLastReleaseFindsThisOnesIssue` is marked as expected to fail.
