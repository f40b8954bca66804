# L2500, W2501 to W2504, H2505: copies of a call that compares values missed each other

> **Current.** Fixed.

**Found by** an independent, model-run test of the core, and one of the operator's tools (as L2541 and W2540). All came of the fixes of [W2209](bug-w2209-one-memo.md) and [H2207](bug-h2207-rights-of-one-branch.md).

| How it showed | Cause | Fix |
|---|---|---|
| L2500: a payment through a gateway of 13fd760d was made again after the switch to rules 4 | That files nothing under the lowest key | A union that has had earlier rules first looks for that gateway's first memo |
| W2501, W2502: a paid repeat heard `else` or 403 once the rights had changed | A forbidden action moved the first try's lowest key, and so its memo | Only a step that names the lowest key anyway has it |
| W2503: a gateway that had not heard of rules 4 gave a true repeat 422 | It knew only chains | It looks for the one memo before it says so |
| W2504: a 403 used up the idempotency key | The claim lacked the rights to read, and rules 4 could begin a chain | It has them, and rules 4 only join a chain |
| H2505: the repeat of a shortfall was "unknown" | The try that finds the memo has no add, so the verdict seemed forged | A tentative try takes a repeated verdict as it is |

The rule is now that a step's memo lies where the caller's transaction alone says, and that a step which only looks leaves nothing.

**Cost.** In an upgraded union, a further round trip for a keyed transaction that compares values and does not read its lowest key. Before rules 4, two more for a 422.

**Limit.** A gateway of 13fd760d that still runs after the switch cannot find the one memo.

**Tests.** `TestARepeatFindsTheMemosOfAnEarlierProgram`, `TestARepeatFindsItsChainWhateverTheRightsHaveBecome`, `TestAGatewayOfEarlierRulesFindsTheOneMemo`, `TestADeniedReadOfAComparedValueLeavesNoMemo`, `TestTheRepeatOfAShortfallThatComparesAValueIsShort`.
