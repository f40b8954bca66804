# H401: a stand-in whose first source was slow fetched the whole ledger

> **Current.**

A stand-in asks a closer for its newest receipt, and fetches from there. If that answer was late or refused, it went on as if the shard had no receipt, and fetched from entry 1, up to 128 MiB.
That happens most when hundreds of shards change at once. It now asks again, and does without a receipt only after four such answers.
Test: `TestAStandInWhoseFirstAnswerIsLostFetchesOnlyTheEndOfTheLedger`.
