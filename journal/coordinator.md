# The coordinator of transactions

> **Current.**

A payment across three shards takes three rounds: the record's shard prepares, then those of both accounts, and then all three hear the outcome.
`ledgerwatch-lab bench --payments` measures that.
