# In an overload of payments, servers replaced each other until almost none was made

> **Current.** Mended. On a slow host the script still fails, for [another cause](../a-starved-relay.md).

**Found by** an independent, model-run test, with the script `payments-overload-collapses`.

**How it showed.** 24 servers with 2,000 shards shared four cores, and were offered three times their capacity. With no fault, about 2,500 epochs changed, and 2 to 53 payments were made a second, where the capacity was 200 to 300. Back at 0.7 times, 98% or more still failed. That was three runs of five.

**Cause.** All servers waited for a processor, and by chance some had three long stalls in a row. They lost their seats, and that work made the others later. 98% of the complaints were for stalls. Retries were not the extra work: a payment took at most 1.05 attempts.

**Mend.** Stalls cost a server its seats only if it has also been three times as late as is common, on average over about 15 s. [When all are slow](../when-all-are-slow.md) has the options and the figures.

**Cost.** Where all servers stall, or lately have, a slow one keeps its seats for longer, up to about half a minute by arithmetic, and one that is less than three times as late is left to the rule on lag. In a calm union nothing changes.

**Tests.** `TestServersThatStallAlikeKeepTheirSeats` fails without the mend. `TestAServerThatIsFarSlowerStuttersThoughAllStall` and `TestOneFirmCannotMakeSlownessSeemCommon` guard its limits.
