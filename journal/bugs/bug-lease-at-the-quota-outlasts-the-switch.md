# A lease that was at the quota under rules 5 could neither be renewed nor end under rules 6

> **Current.** Mended.

An independent, model-run test found it, by the script `lease-at-the-quota-outlasts-the-switch`.

**How it showed.** A firm reached its quota under rules 5, and the union switched, as the known issues advise. Renewals were still denied, and a dead holder's lock stayed.

**Cause.** A lease is stamped only once its record has been written with a mark, and the quota denied that write. An unmarked lease does not end while a put is denied.

**Mend.** Under rules 6, a renewal whose put is denied stamps the lease all the same, and gateways seal every lease before they end it, marked or not.
One that finds its put denied first counts the whole term again, since the holder may only just have become able to renew. A gateway that has yet to hear of rules 6 still ends no lease at the quota.

**Cost.** A lease from before the switch takes one more write to end. At the quota it can last one term longer, once.

**Test.** `TestALeaseThatWasAtTheQuotaUnderRules5IsRenewedAndEndsUnderRules6`. The script passes on real processes.
