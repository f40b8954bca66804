# A payment that was never made was said to have happened

> **Current.**

An independent, model-run test found it, by the script `fresh-consent-is-called-used`.

**How it showed.** A firm at its quota sent a payment with a fresh consent. The 403 said that the consent seemed used, and that the transaction had happened once.

**Cause.** A vote gives no reason. The client guessed one by ruling out others, and left out the quota, and that a shard may go by another version of the charter.

**Mend.** It says "used already" only if it knows: every shard has voted in favour, no consent can have lapsed, and the decider has still denied it. Otherwise it lists the possible reasons, and says that only the history shows whether an earlier copy was paid.

**Cost.** A shard that has all of a transaction's keys votes and decides in one step. There a spent consent usually gets that list.

**Test.** `TestAFreshConsentIsNotCalledUsedAtAQuota`.
