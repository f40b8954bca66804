# The repeat of a paid payment was denied once its consent had expired

> **Current.**

An independent, model-run test found it, by the script `paid-consent-repeat-is-denied`.

**How it showed.** The repeat got 403, and the advice to ask for a new consent. With no record, a spent consent got 409 once the funds were gone.

**Cause.** Shards deny a lapsed consent before any branch is chosen. They looked for a spent one only if the branch had an effect.

**Mend.** The first is [the denied repeat](bug-paid-batch-repeat-is-denied.md), and has its mend and its cost. For the second, under rules 6 the decider denies a short branch whose consent is spent.

**Tests.** `TestARepeatTakesElseThoughItsConsentHasLapsed` and `TestASpentConsentIsNotCalledShort`.

**Open under rules 5,** whose results cannot change: a spent consent is still called short (`TestUnderRules5ASpentConsentIsNotCalledShort`).

**Rejected.** To let a lapsed consent forbid only a branch that writes would not protect a union at rules 5, and an expired consent would lend the right to compare for ever.
