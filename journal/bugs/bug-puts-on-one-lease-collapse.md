# Puts that shared a lease undid each other

> **Current.**

Found by an independent, model-run test: `puts-on-one-lease-collapse`.

**How it showed.** Of 100 keys that were put at once with one lease, 81 were refused after 10 s.

**Cause.** Each put rewrites the lease's roll on the condition that it is unchanged. So one of each round won, and all the others queued for its lock only to fail.

**Mend.** A gateway's puts with one lease take turns. A turn ends after a second, so a put that waits for a stopped shard keeps none.

**Cost.** They are still as slow as the same puts in a row.

**Test.** `TestPutsThatShareALeaseTakeTurns`.
