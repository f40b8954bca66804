# W3221, H3222: a repeat had an effect too many, and a lagging server called a step malformed

> **Current.** Fixed.

**Found by** the simulator's deals, in their first 40 seeds.

**How it showed.** In Go, the repeat of a transaction that compares a value could have one effect more than its branch has actions (W3221). Just after the switch to rules 4, a server that had not heard of it took an honest client's frame for a bad one (H3222).

**Cause.** A try that looks for the memo may have a further add, to name the lowest key. And a kind of transaction that only rules 4 have counted as unsigned.

**Fix.** The further effect is dropped. Such a step counts as early, as one of an unknown client does.

**Test.** `TestDealsOfEveryKindAreAnsweredTruly` and `TestAStepOfLaterRulesIsOnlyEarly`.
