# A part of a batch, sent again under its key, paid twice from an account that an amendment had opened

> **Current.** Mended.

An independent, model-run test found it, by the script `part-of-a-batch-pays-a-new-account-twice`. It needed no fault and no race. [The last mend](bug-switch-moves-a-batchs-claims.md) had caused it.

**How it showed.** A union from rules 5 shut all keys by default, switched, and opened an account. A named batch ended `ok`, `ok`, `short`. A record was deleted and the payer funded. The last two payments, sent again under the same key, both paid.

**Cause.** While the firm had no right to the account, its claims had moved to the batch's first record, and there they stayed. Another batch had another first record, and so found no claim.
Behind this and three earlier bugs lay one wish: to store "denied" for a firm that has no right to the account. That gave the claims several places, and made the choice depend on the charter and on the batch.

**Mend.** There is one place, which follows from the account alone: a key that begins with it. Whoever may pay may claim there, under any rules and any charter.
A copy that is denied there pays nothing, and says `unknown` of all that it does not find paid. The usual place, the records as places, the former places and the claim `moved` are deleted.
That also mends the repeat of a denied batch under rules 5, which [was held to have no fix](bug-named-batch-pays-after-a-grant.md), and a first claim that is under way across two amendments.

| Also weighed, by reasoning | Why not |
|---|---|
| Move the place back from a record once the account is open | One more case. A batch with other records still could not find the former place |
| One place, and say `denied` where it is denied | The repeat after a grant would pay what was called unpaid |
| Such a copy stores its denial at `ledgerwatch:batches/`, and looks again; all others look there too | It keeps `denied` in a union that is open by default. But it costs each named batch a claim for good, and a shut union still needs `unknown` |

**Cost.** Under rules 5, a named batch from an account that its client may not read, create or credit gets `unknown`, with the denial in its error, where it got `denied`. So does one through a revoked gateway, under any rules.
A firm that may credit the account still hears `denied`, as does a batch with no idempotency key. The claims at former places are saved. The last release made no claims, so none is left behind.

**Tests.** `TestThePartOfABatchPaysNothingAgainFromAnAccountThatAnAmendmentOpened`, `TestAFirstClaimThatIsHeldAcrossTwoAmendmentsFindsTheCopyThatCameBetween`, `TestUnderRules5ABatchWithNoRightToItsPayerIsNotCalledUnpaid` and `TestUnderRules5TheRepeatOfABatchThatMayOnlyCreditItsPayerPaysNothingAfterAGrant`.
