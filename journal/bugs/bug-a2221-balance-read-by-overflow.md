# A2221, A2203: a firm read a hidden balance by adding up to overflow

> **Current.** Fixed under rules 4. Under earlier ones, leaders refuse all but a slow form.

**Found by** two independent, model-run tests: of clients and connectors, and of the core.

**How it showed.** With only the right to credit, a firm made 8,191 adds of 2⁵⁰, and then halving ones. Those that were refused gave it the exact balance in nine seconds, and left no room for any credit.

**Cause.** The bound on a blind add reckoned only with those that are under way together.

**Fix.** Under rules 4 a shard sums each firm's blind adds to a key, and denies more than 2⁶⁰. One sum for all firms would itself show what the others have paid.

**Cost.** One item in the state, for good, for each firm and key with a blind add of over 2²⁴.

**Limits.** Smaller adds are not summed, and 2³⁸ of them would reach overflow. A balance of over 2⁶¹ can still be found, as can a lower one by several firms together.

**Earlier rules** keep no sum. So each member keeps one in memory, for a firm and its shard, and refuses what would take it past 2⁵⁷. Such a call ends as "unknown".
Overflow then takes 64 restarts or new members. No server can see further back, as ledgers last an hour. A member of 13fd760d keeps no sum.
At first the leader dropped such steps in silence. An independent, model-run test of load showed that its followers then kept replacing it (H3365). Now a member refuses before it forwards.
Honest credits meet the same bound, after about 140 of 10¹⁵ (H3363). That is the cost.

**Tests.** `TestBlindCreditsStayFarFromOverflowUnderEarlierRules`, `TestWhatABlindClientMayAddDoesNotDependOnTheBalance`. `TestCreditsRevealNoBalanceUnderEarlierRules` is marked, as is `TestLargeHonestCreditsGoOnUnderEarlierRules` for H3363.
