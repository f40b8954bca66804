# H1340: under steady payments, all shards asked for all reports at once

> **Current.**

A shard forgets a committed transaction only with a report from each other participant. It waited 0.3 s for each shard of the union, so that one report would do for many, and then asked 128 shards four times a second.
Among many accounts every shard has met nearly every other by then, and all reach that moment together. A report is two entries, so this was a burst several times the load itself.

With 100 shards and 400 payments a second, payments failed for six seconds from second 40, and again from second 79. With 2,000 shards it would have come every ten minutes. No run had been that long: we found it by arithmetic, and then looked.

Now a shard waits a second for each shard, and then asks one a second. It asks faster only as it keeps more than 32 transactions for each shard, as a busy account does.
The price is that it remembers transactions for longer: with 2,000 shards, up to about 70 minutes. The test is `TestShardsGatherTheirReportsAFewAtATime`.
In the same run afterwards no payment failed once reports began, at second 110. Some did from second 80 to 89, while we were compiling on the same cores, and we have no cleaner run.
