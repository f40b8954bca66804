# A debtor could have another member carry its transactions

> **Current.** Mended in part.

**Found by** an independent, model-run test with a patched server. It has no script.

**How it showed.** A rogue's server prepared 4,000 of its own client's transactions a second, and ended none. Listings took 10 s, against 2 s when the client sent them.

**Cause.** A server turns away a client whose transactions it cannot end fast enough. It looked at the carrier of a step, and not at the transaction's client, and it did not look at servers' errands at all.

**Mend.** [It goes by the transaction's client](../../internal/server/member/courier.go), for errands too. The run was not repeated.

**What is left.** A rogue follower can still forward such steps in its own shards. A leader must order those, or an honest follower would complain.

**Test.** `TestADebtorsTransactionIsTurnedAwayWhoeverCarriesIt`.
