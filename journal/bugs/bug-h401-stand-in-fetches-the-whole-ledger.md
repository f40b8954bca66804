# H401: a stand-in whose first source was slow fetched the whole ledger

> **Current.**

A stand-in asks a closer for its newest receipt, and fetches from there. If that answer was late or refused, it went on as if the shard had no receipt, and fetched from entry 1, up to 128 MiB.
That happens most when hundreds of shards change at once. It now asks the other closer first.

Our first mend waited for four such answers. By then the turn had passed to servers with no ledger, so a shard that had never served could seat nobody new.
The simulator found that once in some thousands of seeds: `TestAShardThatHasNeverServedSeatsAStandIn`.

Test: `TestAStandInWhoseFirstAnswerIsLostFetchesOnlyTheEndOfTheLedger`.
